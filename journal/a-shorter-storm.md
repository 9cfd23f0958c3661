# A shorter storm

## The problem

Erasing 200,000 people in mid-backfill took 4 to 11 s, against an aim of 3, and set the lag's p99. We traced its steps, and profiled it, in a main job on 11 cores.

| step | seconds | CPU-seconds, on all servers |
|---|---|---|
| The search for other forms | 1.6 | 2.7 |
| Ten parts, committed in turn | 2.4 | 1.4 on keepers |
| Beside them, each node applies the tombstones | 0.1 to 0.4 a part | 1.8 |
| Beside them, the shards commit them | 0.2 to 0.9 a part | 1.0 |
| After the last part: the slowest shard, and three roots | 1.6 | About 2 for all roots |

The work is about 12 CPU-seconds with its compiling, so 16 cores could do it in under 1 s. It is a chain of cold code.

## What changed

- The search hashed, for each hexadecimal guess, an id that only marks erasures and never has a key. That was over a third of it. Two patterns and two normal forms are skipped too.
- A shard proposed 512 tombstones, and waited. It now has four such entries under way.
- The log's punctures use the slots that the table has just found, and take no lock where the lease came first. The table reads its rows ahead.
- The node's filter of tombstones is swapped, where a test of their number had always gone one way. We expect the storm to have undone the compiled look-ups with that, but did not count it.

## What it gave

None was timed alone. These are single runs of different sizes on a busy machine, and the last has timers on every puncture.

| | the search, s | the storm, s |
|---|---|---|
| Before, under a profiler | 1.6 | 5.8 |
| The first two changes | 0.8 | 4.7 |
| All four | 1.7 | 7.1 |

At `machine` size on a quiet machine, with the first two and that day's other changes, three runs took **2.3 to 2.7 s** and passed every gate.

## What still slows appends

In the last run the server's mean append rose from 35 ms to 470 for about 2 s. The Raft loops spent up to a third of that time applying the shards' erasures, and most of that puncturing, so every hop of an append waited for long turns. A commit took 90 ms instead of 7.

Our guesses were wrong. No wait for a lock passed 12 ms on a Raft loop, the live workers' queue averaged under 2 ms, and so did the keepers' syncs.

The next thing to try is a shard that proposes a storm's entries only once its own lease has applied them. Its log would then find nearly every slot punctured already. That lengthens the chain by a step, so it needs timing.

[heaps-3](bugs/keeper/heaps-3-repeated-lists-stop-appends.md) stays open, though its script passed in both runs after these changes: the lists ended after 67 to 82 s, and the longest gap in appends was 2.6 s. It was not run just before them. It depends on how busy the two cores are, and a repeat on another node still starts the search afresh.

## Puncturing off the Raft loop

Timers on each step, in a storm of 150,000 beside 110,000 appends a second on 11 cores, showed turns of 50 to 100 ms on the log nodes' Raft loops. The log came before the lease for about half of the tombstones, and two thirds of applying those was puncturing.

The loop now punctures only for tombstones that the node's lease has passed. It must, since the lease may have passed one before its row came, and `key-destroyed` rests on that. The others go to the chore threads. Their rows are in the table, so the lease can't pass them without puncturing, and the chain gets no further step.

| one run each, under a profiler | before | after |
|---|---|---|
| Seconds that the three loops spent applying the storm | 1.8 | 1.2 |
| The worst second's append p50; p99, ms | 430; 737 | 348; 745 |
| Its lag p99, ms | 1,245 | 1,081 |
| The storm, s | 4.5 | 4.6 |

**The storm still sets the lag's p99.** Applying it is now a tenth of the loops' CPU in those seconds, and they wait for a core twice as long as they run. For two seconds, urgent threads want about 9 of the 11 cores:

| cores | for |
|---|---|
| 3.0 | Appends and fetches, as usual |
| 1.2 | Keepers' ledger and root, and their collector |
| 1.0 | Keepers' compilers |
| 0.8 | Leases, which apply the tombstones |
| 0.7 | Tail pages, which each part of the storm makes stale, and which are then opened from the log |

A marking cycle fell in the storm too. Its pauses were up to 100 ms, and most of the collector's time went on unloading code.
