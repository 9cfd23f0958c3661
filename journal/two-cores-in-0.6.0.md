# Why two cores still miss the gate on lag

## The problem

`bench main-job --size small` has no score, since its lag p99 is over 1 s. We looked for one cause that could be removed, and **found none. Nothing was changed.**

All runs here had two virtual cores each, of a 32-core machine whose other cores were full. That made appends several times slower than on an idle one, so only runs of one group compare.

## Where the cores go

One full run of `0a5b9560` took 149 s, with a median append of 358 ms, a lag p99 of 5.3 s and 1,324 retries. These are its seconds 10 to 70.

| threads | cores | queued, on average |
|---|---|---|
| Fetches and consumers | 0.35 | 3.8 |
| Timers and calls that carry no event, on all seven nodes | 0.35 | 5.4 |
| Raft loops | 0.30 | 4.7 |
| Background work and chores | 0.25 | 7.1 |
| Intake, and the producer | 0.23 | 2.2 |
| Compilers | 0.16 | 6.0 |
| Disk threads | 0.15 | 2.8 |
| **All, with the rest** | **1.98** | **35** |

The cores are full before the backfill begins. Each turn on a core lasts about 0.3 ms, and follows a wait of 4 ms for a log node's Raft loop, or 8 for a keeper's.
In a profile of a shorter run's log nodes, 35% was in quickly compiled code, 18% in the compilers, 13% in the kernel, 10% in the interpreter and 5% in optimised code.

## The worst seconds

They are the backfill's first ten or twenty, where the median append reached 4.7 s. Later, lag stayed near 1 s, and reached 1.9 s around the storm and 1.3 in the cutovers.
Much begins there on cold code: sealing history, opening the shards' keys, and the first erasures. Over 50 threads were queued. Timers in another run gave these means, in ms:

| | the worst 5 s | 20 s later |
|---|---|---|
| An append, on its leader | 2,310 | 1,018 |
| Waiting for keys | 1,591 | 694 |
| Of a question to a shard: the commit | 166 | 154 |
| Its record among the keepers | 562 | 202 |
| The clock check, beside those | 199 | 134 |
| The partition's commit | 224 | 116 |

Young collections of over 100 ms came 39 to 49 times in a run of about two minutes, and lasted 210 ms on average. The collector's one thread waits for a core like any other.

## What was tried

Each group ran side by side, with 150,000 people. Cells are seconds; lag p99 in s. A star marks a run with retried appends.

| option | 300,000 events | 200,000 | 400,000 |
|---|---|---|---|
| 0.5.0 | 82; 6.1 | | |
| No change | 93; 23.3*, and 87; 8.4 under a profiler | 82; 5.4 with timers, and 85; 6.5* with locks profiled | 75; 5.1 and 68; 4.5 |
| Keepers at nice 0 | 105; 11.6* | | |
| Log nodes' quick code counts no branches or types | | 78; 6.0 with locks profiled | |
| Both of those | | 91; 6.7* | |
| Asking less | | | 84; 4.6 and 82; 7.4* |
| No optimising compiler on log nodes | | 59; 5.9 | With asking less: 58; 9.1* and 51; 8.5* |

**Asking less** was aimed at two loops that feed on slowness. Once a look-up is 200 ms late, each node asks every replica who leads: 137 calls a second, which was the commonest call. And a tally that takes 400 ms is given up for the ledger, which is slower still.
The commit "Try asking less of a cluster that is merely slow" ends both, with tests. It showed no gain, and the next reverts it.

**Without the optimising compiler** these short runs took a quarter less time, but lag was no better, and in two runs of three it was worse. It was not tried at full length, where compiling repays more.

Every run missed the gate on lag, two also that on the rate of the load, and none had a wrong answer. The one run of 0.5.0 beat the three beside it, which is too few to say that it is better. [The manual](../docs/benchmarks.md#the-main-job) has the runs on an idle machine.

## Wrong guesses

- We expected a background thread to hold `OpenKeys`' lock while an erasure waited for it on the Raft loop. A profile of locks gave that loop no long wait there, and other loops 0.6 s in all, over about 25 s on three nodes.
- The Raft loops did wait for the lock of Java's selector, which a thread holds while it wakes them. That was about 1% of their time.

## What is left

The live load's fixed cost, which is paid by the wake-up in seven cold JVMs. Priorities only move the wait, as [earlier](the-backfills-first-seconds.md) [tries](taking-what-is-left.md#two-cores) found too. We think that it would take fewer processes or fewer hops.
