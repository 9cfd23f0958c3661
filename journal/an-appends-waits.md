# What an append waits for

## The problem

At `machine` size, appends took 160 ms at the median and 570 at p99, with a quarter of the cores idle. The aims were 60 and 300. An append that names a new person waits for three syncs in turn, and we first looked for one to drop.
We found no way that the [earlier](one-commit-for-a-new-person.md) [pages](recording-new-keys.md) had not ruled out. Keys made ahead must still be bound to a person, and the binding is the commit. Only [promised keys](tallies.md#options) remain, which are a second log of keys.

So we timed everything around those three. Settings took turns of 3 s within a run, by the wall clock, and each turn's first second is left out. `machine` runs had 10 or 12 million events and an otherwise idle 32-core virtual machine, and passed every gate.
A row is the mean of 2 to 9 seconds, and the storm or a collection falls in only some, so **only large differences mean anything.**

## Where the time goes

These are means in ms, in the backfill of one `machine` run, with the changes below but for the beat and the pace. The disk is *full* when it is over 90% busy.

| | the disk is not full | it is full |
|---|---|---|
| **The median append, as its producer sees it** | **103** | **211** |
| A request, on its leader | 61 | 124 |
| The wait for new keys, where there is one | 46 | 90 |
| Of that: the shard's commit | 24 | 39 |
| The keepers' record | 10 | 42 |
| The partition's commit | 22 | 54 |
| One sync of the journal; of a tally | 3; 2 | 20; 18 |
| The beat | 16 | 1 |

With a quick disk the time is the beat's. With a full one **each step takes two syncs or more,** since it first waits for the one under way. The rest is in the producer, whose five requests come back in bunches, and in the round.

## The beat and the pace

A beat of 8 ms with rounds of 16, where they were 16 and 32, and a migration that yields to syncs of 25 ms and not 40. The first acts only while the disk is quick and the second only while it is slow, so each pair of rows has mostly one of them.

| run | the disk | before: p50; p99; lag p99, ms | after | history, MB/s: before; after |
|---|---|---|---|---|
| 1 | Not full | 103; 235; 447 | 61; 173; 370 | 604; 430 |
| 2 | Not full | 187; 379; 608 | 69; 176; 384 | 380; 485 |
| 1 | Full | 211; 414; 672 | 132; 306; 536 | 213; 203 |
| 2 | Full | 144; 367; 608 | 91; 246; 458 | 207; 175 |

These are means of each second's figures, so a whole run's p99 is higher. **The price is 0.2 to 0.7 cores for appends, and up to a sixth of history's bytes on a full disk.**
On five shared cores at 30,000 appends a second, beats of 16 ms, 8 ms and none gave medians of 81, 44 and 25 ms, for 1.4, 1.8 and 2.2 cores of live load. A node of one or two cores keeps 16 ms, with which [its runs](the-weight-of-background-work.md) were made.

## Questions that waited for each other

A node had four questions at most on their way to a shard, and the next waited for one to end. Appends may now have 16 small ones.

| | the wait for keys, beyond the shard's commit and record, ms |
|---|---|
| `machine`, a full disk: 4 questions; 64, with overlapping records | 27; 9 |
| Syncs made to take 30 ms, on four cores: 4; 16 | 22; 11 |

In the second, the producers saw no gain. Letting a shard's records overlap too changed nothing there, and was left out.

## A log's next file

A log's file ends at 32 MiB, and the append that begins the next can't use the journal. It waited for **five syncs in turn:** the old file, the new one, their folder, the old one's index, and the folder again.
All replicas reach that entry together, so no majority is spared. Evenly loaded partitions even reach it in the same second, and each holds up its producer's whole connection.

Now the first three run side by side, and the index is saved after the acknowledgement. An opening already made a missing index again.
At `machine`, in turns with a full disk and about 30 new files a second, the slowest such sync took 223 ms before and 32 after.

## Tallies that were given up

A round of tallies that took 0.4 s sent the node's records through the ledger for 4 s. On two cores, one such stall was followed by three seconds in which a record took 236 to 618 ms, against 50 before and 70 after.
Calls now stay open after a round is given up, and a late quorum ends the rest. The limit is also six usual rounds, up to 2 s, or keepers that are always slow would cost each record both waits.
Silent keepers cost what they did. `TallyClientTest` has all three cases. [An earlier try](two-cores-in-0.6.0.md#what-was-tried) only lengthened the limit, which one stall among quick rounds still passes.

## What failed

**Spacing a producer's answers.** Its five requests are answered together, so it then sends one large and four tiny ones, and later events wait in the producer for a whole round trip. We held each answer until a sixth of the usual time had passed since the last.
That ended the bunches, and the hold cost about what it saved. With syncs of 30 ms the p99 fell from 344 to 304 ms. On two cores nothing changed, and at `machine` it was worse: 97; 270 against 84; 207, and 240; 428 against 190; 368 on a full disk.
The commit "Try spacing a producer's answers" has it, and the next reverts it.

**Starting a sync before the last has ended** would take about two fifths off each step on a slow disk, and was not built. The journal tells a torn write from damage by there being nothing newer behind it, and a tally has only two copies. Both need new formats.

A question that is repeated after 1 s was suspected too. In no row above did one take a fifth of that on average, and a repeat that follows the commit joins the same record, so it was left.

## Small appends' CPU

`bench appends` takes 1.4 times 0.5.0's CPU. A profile at 10,000 events a second on five cores is flat: log nodes' Raft loops have 39%, keepers' 19%, disk threads 16% and intake 14%. Sealing is about 1%. It is all paid by the sync and the packet, as [the price of not gathering](gathering-when-wanted.md). These settings took turns in one such run:

| beat; round, ms | cores | syncs a second: journals; tallies | a request, on its leader, ms |
|---|---|---|---|
| **None; 4** | 3.06 | 4,106; 2,922 | 4.4 |
| 1; 4 | 2.79 | 2,623; 2,648 | 5.1 |
| 2; 4 | 2.31 | 1,298; 1,730 | 7.2 |
| 2; 8 | 2.11 | 1,430; 1,374 | 7.9, and 2 more in the round |

So 0.5.0's CPU is to be had for about 3 ms. Nothing was changed. These cores are otherwise idle, `Crowding` takes those rows once they are wanted, and a beat would slow a producer that waits for each answer.

## What stands in the way

- **Three steps of two syncs each.** At the 11 to 14 ms that a sync now takes on a full disk, that is 80 to 100 ms, so the median of 60 is missed there.
- **The storm and the backfill's first seconds** had the worst lag in three runs of four. In them, up to 300 batches a second were too large for the journal, and took their own syncs of up to 180 ms. We did not find whether that is a cause or only an effect.
