# The weight of background work on two cores

## The problem

`bench main-job --size small` had a lag p99 of 1.7 to 2.4 s against a gate of 1 s, all of it from the backfill's first seconds. [Two](two-cores-in-0.6.0.md) [pages](the-backfills-first-seconds.md) had concluded that priorities only move the wait.

Timers on each step, and a watch on the Raft loops, showed no stall. No loop kept a task waiting for 250 ms in those seconds. Each of an append's twenty hops simply waited longer for a core.

## A model

Linux shares cores by weight. If the live load needs a share *p* of them, and background threads of total weight *w* always want them, a hop takes about (1 + *w*) / (1 − *p*) times its own work.
So **the wait follows the background's weight, even while its share of the cores hardly changes.** That share is 1 − *p* at any weight. It falls only as far as quicker appends make smaller batches.

These are the threads that wanted a core in a bad second, from `/proc`:

| threads | how many | weight of each | in all |
|---|---|---|---|
| Background work, at nice 6 | 5.5 | 0.27 | 1.5 |
| Chores, at nice 6, which open the shards' keys as a backfill begins | Up to 7 | 0.27 | 1.9 |
| Log nodes' compilers, at nice 4 and 8 | 2.5 and 3 | 0.41 and 0.17 | 1.5 |
| A keeper's Raft loop, at nice 5, which every new key waits for | | 0.33 | |

Nice 6 had been chosen as a node's share. Three nodes on the same cores had three such shares, and a keeper's loop weighed hardly more than one background thread.

## What each change gave

`--size small --events 200000 --people 150000 --storm 1000`, three runs side by side on two cores each, of a machine whose other cores were full. Compare only within a group. Every answer was right.
So short a run gives the first seconds more of the p99 than a full one does.

| group | background; chores; optimising compiler; keepers | seconds | append p50; p99, ms | lag p99, ms |
|---|---|---|---|---|
| 1 | 6; 6; 8; 5, with more questions to shards and spaced answers | 37 | 293; 1,524 | 2,540 |
| | 12; 12; 14; 5 | 37 | 163; 573 | 827 |
| | 12; 12; 14; 0, with longer rounds and spaced answers | 40 | 160; 459 | 684 |
| 2 | 6; 6; 8; 5, as before | 41 | 348; 2,007 | 2,703 |
| | 10; 6; 8; 5 | 46 | 249; 1,294 | 1,884 |
| | 10; 10; 12; 5 | 44 | 235; 1,139 | 1,679 |
| 3 | 6; 6; 8; 0 | 36 | 252; 1,393 | 1,942 |
| | 10; 10; 12; 0 | 42 | 187; 729 | 1,081 |
| | That, with spaced answers | 44 | 204; 737 | 1,024 |
| 4 | **12; 12; 14; 0** | 46 | 156; 498 | 823 |
| | **That, and slow appends lengthen no round** | 45 | 162; 510 | 774 |
| | 15; 15; 15; 0 | 48 | 164; 1,032 | 1,516 |

At 15 the bad seconds came back. We think that other threads then wait for background ones, at locks and safepoints, but took no profile of it.
Keepers at nice 0 also halved a single erasure's time.

## Choice

Nice 12 for background work and chores, 14 for the optimising compiler, and 0 for keepers. It applies only to a node of one or two cores that shares them, as under `local start`. A small node with its own machine has one share, and was not measured.

**The price is a backfill that takes up to a quarter longer,** since the live load spends some of its gain on smaller batches. On a quiet machine, a build with this and other changes took 172, 119 and 216 s in turn with 89, 108 and 88, for a lag p99 of 1,327, 831 and 2,007 ms against 1,458, 7,766 and 1,311. So the price may be half the rate. It stays, since only with it has `small` passed its gate.

## At full length

**The gate is not yet safely met.** These are four runs of `--size small`, each on two cores of the same busy machine. The last had the same priorities on an earlier build, with timers.

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| Seconds | 95 | 95 | 73 | 76 |
| Append p50; p99, ms | 87; 1,524 | 85; 537 | 77; 623 | 80; 541 |
| Lag p99, ms | **2,294** | 852 | **1,139** | 922 |

Run 1 had a stall of 1.5 s as its first ranges were shipped, with the disk and key threads nearly idle. We suspect a lock that a background thread held while it loaded cold code: keepers' Raft loops were seen to wait 0.9 s for Jackson's cache of deserializers as they started.
A watch on the Raft loops saw nothing like it in run 4, or in the first 35 s of three more backfills at nice 15.

## Wrong guesses

- We first blamed the keepers' tallies, which were given up for the ledger in the worst seconds. That [made a bad second into four](an-appends-waits.md#tallies-that-were-given-up), but runs in which it never happened missed the gate too.
- Earlier tries changed one kind of thread at a time, or stopped at nice 10. The weights add up, so each alone looked like noise.
