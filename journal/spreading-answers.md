# Spreading a crowd's answers

## The problem

On real machines, [lag came from lost packets](stores-on-real-machines.md#what-stands-in-the-way). We suspected our own bursts: a node [answers its crowd on one tick](answering-together.md), some 8 MB at once.

One machine shows it. The main job's 300 consumers read 55 MB a second from each of three nodes, whose Kafka ports were each shaped by `tc` to 150 MB a second, with a queue of 512 KB. That link is nearly three times what they need, and lag's p99 went from 244 ms to 2,130.

## Options

Both designs are in the commit "Try phases and pacing for a crowd's answers", where a property switches between them while a cluster runs.

- **A phase for each view.** The paced lane has four phases, each with its own beats and horizons, and views are dealt to them. No answer waits, but pages are cut four times as often.
- **Paced by bytes.** Finished answers leave one queue at an even rate, which rises until none waits longer than the spread. So it needs no estimate of the link.

All processes shared five cores, with 13,500 appends a second. Figures are medians of two or three turns of 3 or 4 s, in one cluster for each link. Cores are those of three nodes' sockets, fetch loops and pages.

| | no link: lag p99, ms; cores | 150 MB/s, 512 KB: drops a second; time-outs; lag p99 | 90 MB/s, 256 KB: the same |
|---|---|---|---|
| One tick | 244; 0.35 | 1,734; 13; 2,130 | 2,367; 60; 2,425 |
| Four phases, by view | 226; 0.44 | 762; 1; 830 | |
| Four phases, by consumer | 226; 0.47 | 466; 0; 854 | |
| **Paced over 50 ms** | 266; 0.46 | 4; 0; 268 | 1,452; 37; 2,146 |
| Paced over 80 ms | 297; 0.51 | | 469; 4; 1,827 |
| Phases by view, each paced over 25 ms | 241; 0.57 | 9; 0; 266 | 368; 1; 926 |

Then four real fronts of four cores, each with 4,170 appends a second and 300 consumers, who read 52 MB a second. Settings took turns of 6 s: seven each with the live load alone, and three in the backfill.

| | segments sent again each second; in the backfill | time-outs a second, in the backfill | lag p99 of the median second; of the ninth in ten, ms | a front's cores |
|---|---|---|---|---|
| One tick | 15.8; 60 | 5.1 | 377; 475 | 1.51 |
| Four phases, by view | 7.4; 30 | 1.7 | 269; 590 | 1.52 |
| **Paced over 50 ms** | 3.0; 26 | 0.4 | 302; 395 | 1.53 |
| Paced over 80 ms | 0.8; 32 | 1.2 | 320; 365 | 1.58 |
| Both | 1.5; 24 | 0.3 | 278; 336 | 1.58 |

## The choice

**Bursts were the cause, and pacing ships.** Phases alone leave each a burst of a quarter of the bytes or more, which still overflows. Both together are 25 to 60 ms better on real links, for twice the pages, and a second mechanism in every beat and horizon.

The spread is half of the present beat, so a small crowd waits a few milliseconds. Answers of up to 4 KiB, those of the quick lane and those of a reader that is still catching up don't wait.
Nor do those on loopback: at `machine` size, pacing them added 25 ms of lag and about 0.2 cores, for nothing. So to repeat the first table, use the trial's commit. Each answer is still checked against erasures and leases as it leaves.

**It costs** 22 ms of lag and a tenth of a core on three nodes where no link is short, since the sockets' threads wake more often. An answer can leave up to 50 ms after its `fetch.max.wait.ms`.
A link that is under twice the consumers' mean rate still loses packets, under every design. A crowd that all naps to one tick needs four times: with `wharves-5`'s link of 37 MB a second and 100 packets, 6% overflowed, against 8%.

We had expected phases to win, since they add no wait. Neither design hurt the appends: their p99 was 22 ms with one tick, and 17 paced.

## Shorter waits

Lag is the append's time plus a beat of 100 ms and, for light readers, a nap that spans two. On the rig above, with no link:

| each paced | lag p50; p99, ms | the nodes' cores | the clients' |
|---|---|---|---|
| As it was | 222; 268 | 0.47 | 1.49 |
| A nap ends at the next beat | 135; 175 | 0.67 | 1.96 |
| **Beats and naps are halved** | 125; 158 | 0.75 | 1.91 |
| Everyone is answered every 50 ms | 90; 163 | 0.96 | 2.52 |

At `machine` size the heavy readers, who get three fifths of the events, are answered at every beat already, so only a shorter beat helps them. These are three runs of each in turn, with 4 million events on a quiet 32-core machine. All but the first row were paced.

| lag p99 less append p99 in the median second, ms | while the disk is under 90% busy | over |
|---|---|---|
| `c4fd8e91d` | 226; 214; 205 | 226; 215; 224 |
| Never halved | 244; 245; 244 | 252; 238; 228 |
| **Halved while syncs take over 12 ms** | 238; 239; 256 | 213; 168; 190 |
| Always halved | 144; 173; 143 | 148; 159 |

Halving takes 90 ms off, for 0.7 of the servers' cores and 1.2 of the clients'. A backfill on a quick disk uses every core, and its lag is far inside the gate. On a slow disk a quarter of the cores idle, and those seconds decide the p99. So the waits are halved only then.

**What stands in the way:** the rest is the wait that these consumers ask for, and an answer's cost is mostly its socket's. A third step, to 50 ms for everyone, doubled the nodes' cores and left the p99 where it was.
