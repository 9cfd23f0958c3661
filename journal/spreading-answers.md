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

The spread is half of the present beat, so a small crowd waits a few milliseconds. Answers of up to 4 KiB, those of the quick lane and those of a reader that is still catching up don't wait. Each answer is still checked against erasures and leases as it leaves.

**It costs** 22 ms of lag and a tenth of a core on three nodes where no link is short, since the sockets' threads wake more often. An answer can leave up to 50 ms after its `fetch.max.wait.ms`.
A link that is under twice the consumers' mean rate still loses packets, under every design.

We had expected phases to win, since they add no wait. Neither design hurt the appends: their p99 was 22 ms with one tick, and 17 paced.
