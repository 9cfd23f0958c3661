# The last tenth of a backfill

**Problem.** On the stand-in the last tenth of the events took 17 s, where the others took 9. On four fronts and sixteen stores it took 16 s against 5, while the fronts and thirteen stores had little to do.

**Result.** It was the order of the tasks. In the simulator the last tenth now takes about as long as the others, and a backfill on fronts and stores takes three quarters of its time. Both cures only choose among tasks, and add no call.

## What the logs showed

Work leaves a slow node only through the partitions that it shares with quicker ones.

- A node sealed in turn every partition that had three quarters as much left as its longest. So a quick node went on with partitions that needed no help, and a lag of a quarter at each step went unanswered.
- With two stores, each range needs one task of each. A quick store sealed everything, so the slow one had to audit everything: one sealed 4 ranges and audited 50. Its front took only audits that had waited 5 s.

## A model

A fluid model has only nodes of uneven speed, their slots, and the rules for claims. With the stand-in's layout, and a cost of a range that was chosen to fit its rate, it gave 47, 84 and 101 s for half, nine tenths and all. The real run had 47, 81 and 98.
So nothing else is needed to explain the tail. Cells are the mean seconds of 8 and 20 layouts.

| 36 equal nodes | half | 90% | all |
|---|---|---|---|
| Any within a quarter of the longest, in turn | 46.8 | 84.2 | 101.0 |
| The very longest | 47.7 | 84.6 | 96.6 |
| **That, and audits of the longest first** | 47.5 | 84.3 | **94.7** |

| 4 fronts and 16 stores | half | 90% | all | the fronts' share of tasks, % |
|---|---|---|---|---|
| As it was | 31.6 | 58.4 | 78.7 | 5 |
| The very longest | 31.4 | 58.1 | 78.4 | 5 |
| **That, and a front audits what is a quarter behind its median partition** | 30.6 | 51.6 | **61.2** | 14 |
| It seals those too | 30.8 | 47.6 | 54.9 | 21 |
| It audits everything, in 12 layouts | 19.8 | 34.5 | 43.3 | 46 |

We chose the fronts' audits because they send nothing: a front has the file anyway. Sealing would put two copies of each range on the link whose losses decide the gate on lag.
Auditing everything would fill the fronts' cores for the whole backfill, which is what stores are there to prevent. It is the next thing to try where fronts are large and stores few.

## The real code, simulated

Each node's look-ups took their turns at a speed of its own, which varied by 30%. Cells are seconds to 90% and to the end, for four seeds.

| | before | after |
|---|---|---|
| 24 nodes, 120 partitions of 37 ranges | 45.0, 54.0; 49.6, 57.3; 44.5, 51.6; 52.7, 60.6 | 44.9, 50.8; 49.2, 55.6; 44.4, 50.0; 52.4, 58.9 |
| 3 fronts and 9 stores, 18 partitions of 8 | 12.8, 16.5; 14.5, 19.5; 13.4, 17.8; 16.0, 19.2 | 10.7, 12.4; 11.7, 13.5; 10.6, 12.7; 12.8, 14.6 |
| 12 nodes, 60 partitions of 8 | 9.6, 11.8; 11.2, 13.1; 10.1, 11.9; 11.5, 14.5 | The same, within 0.1 |

Twelve real log nodes had no tail before the change, and have none now: 8.3 s of 85.8, and on other machines 9.2 of 88.3. The stand-in had not been run again when this was written.

Partitions that are not the longest still have their live events' audits, and overdue tasks. A node asks about one of those between two ranges, so many partitions behind a long round trip can't take all of its slots.

## Wrong guesses

- **We expected to need more lending.** A loan sends a range each way, which on these machines costs over half of what it saves.
- **The first simulation showed no gain at all,** to a tenth of a second. Its nodes each had a zone of their own, and the planner had put them in [fixed threes](hundreds-of-machines.md#fixed-threes) again: it took equally full nodes in a changing order only within a zone.
  Those seeds took 63 to 79 s. With six zones or more, the zones now take such turns too (`PartnersTest`), and the first row above has that on both sides. As before, it makes more sets of three whose loss loses data. Placements that exist stay as they are.
