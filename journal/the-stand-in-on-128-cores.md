# The stand-in on 128 cores, and through faults

## The questions

1. **Does the stand-in pass every gate in two minutes on 130 server cores, and if not, what binds?** Release 0.1.0 took 118 s on 236. One machine can't say: the run needs about 600 GB of disk, and its clients alone need three times our cores.
2. **On that layout and load, do the promises hold through each kind of fault, and what does each cost?** No run on real machines has lost some for good, killed leaders in the storm, or restored a backup.

The smallest layout that holds the data on 24 GB disks has 32 log nodes. They get three cores each. Six key-shard machines have four, and four machines of two hold the keepers and controllers. That is 128.
The clients have sixteen machines of six cores.

## What binds the stand-in

**It took 288 s, and missed the gate on lag.** The table has the figures of the one run, at `ab0c7c1e`. Eight of its 42 server machines were profiled for 20 s of it.

| | |
|---|---|
| Seconds: backfill and audit + cutover + retirement | 265 + 14 + 8.7 |
| **Events a second** | **1,042,000**, or 8,100 for each server core |
| Append p50; p99 | 82; 586 ms |
| Tail lag p99 | 1,311 ms |
| A storm of 200,000 erasures | 19 s |
| Peak disk; largest process | 620 GB; 5.6 GB |

| a log machine's three cores, over the whole clock | cores |
|---|---|
| The backfill, the audit and their files (`idle`, `peer-bulk`) | 0.56 |
| The replay, and background work that fell back (`bulk`) | 0.08 |
| Appends (`raft`, `disk`, `produce`, `live`) | 0.36 |
| Fetches (`kafka`, `serving`, `fetch`) | 0.25 |
| Compiling, and the node's other threads | 0.15 |
| The network's tunnel, in those 20 s | 0.7 |
| The rest of the kernel, and what the host took | 0.3 |
| Idle | 0.6 |

- **CPU rules out two minutes.** Background work cost the log nodes 17 µs an event, and about 1.15 of each one's cores were left for it. That allows a backfill of 140 s at best. Cutover and retirement took another 23.
- **The throttle cost the first half a third of its rate.** Its median share was 0.33 to 0.45, because the slowest appends took 85 to 100 ms, and two of four profiled machines were then over a quarter idle. The rate was 1.0 million a second, and 1.5 million once the share was back at 1.
  We guess that those appends waited for new keys, of which the first half makes most. The keepers' leader lost a fifth of its CPU to its host.
- **The key shards didn't bind.** Their machines were about half busy, at 5.5 µs an event. A tenth of that wrote snapshots.
- Of the background work, scanning took 26%, masking for the replay 20%, the comparison 19% and decompressing 17%. These overlap.
- The worst seconds of lag, at 2 to 5 s, mostly came while one client machine was over 90% busy, so that miss may be partly the clients'.

## What the faults cost

No promise was broken. Each cell is one second's append p99 / tail lag p99 / erasure time, in seconds. Three things took longer than they should.

| fault | worst of the first 5 s | median from then on | worst of the 25 s after it |
|---|---|---|---|
| None | | 0.1 / 0.5 / 0.1 | |
| 150 ms of delay on a log node, for 20 s | 1.2 / 9.6 / 0.4 | 0.2 / 0.5 / 0.2 | 0.3 / 0.8 / 0.2 |
| 60 disk operations a second on one, for 20 s | 0.4 / 5.3 / 0.1 | 0.3 / 0.7 / 0.1 | 0.3 / 0.8 / 0.1 |
| The zone of the controller's leader is cut off, for 30 s | **31 / 31** / 5.2 | **15 / 18** / 0.1 | 5.0 / 8.0 / 2.3 |
| The keepers' leader and a key-shard node are killed in the storm, for 29 s | 2.0 / 3.1 / 14 | 0.2 / 0.4 / 1.7 | 2.9 / 4.3 / 2.4 |
| Three log nodes of one zone are destroyed, and rebuilding starts after 90 s | 4.8 / 8.1 / 5.8 | 0.2 / 0.5 / 0.1 | 0.5 / 1.4 / 0.3 |
| A log node is killed before cutover, for 72 s | 3.3 / 5.0 / 5.4 | 0.2 / 0.6 / 0.1 | 1.8 / 3.3 / 0.7 |

- **One producer of the eight that lost their leader waited out the whole cut of a zone.** Every partition had a new leader after 1.7 s. By its correlation ids, that producer sent only three requests in 28 s, and went back to the old leader when the cut healed.
  So it either reached nobody, or took one stale answer and never asked again. The controller's leader was in that zone, which makes a stale answer likelier. We first blamed a node that kept giving stale answers, which the ids rule out. [The cause](bugs/cli/zones-1-producer-dials-its-old-leader.md) was found later.
- **With a node down, each `sealed` cutover took 5.5 s,** as the simulator had said: 17 consumers moved in 31 s.
- **The storm took 19 s, and 21 with two leaders killed.** Other erasures waited up to 14 s behind it. We have no profile of it.

Restarting the killed key shard and keeper cost appends another 2.9 s, when the shard took its leaderships back.
