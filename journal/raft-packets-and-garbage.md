# Raft's packets, garbage, and the collectors again

## The problem

At `machine` size the three Raft loops made 520 MB of garbage a second, and nodes stood still for 5 to 15% of a backfill. We meant to keep entries in pooled buffers from the socket to the disk.

## What the profile said

One node, over 25 s of the main job at half size, by an allocation profiler. It made 326 MB a second.

| MB a second | where | what was done |
|---|---|---|
| 17 | A packet, encoded into an array for each follower | **Written in the socket's buffer** |
| 16 | A packet, read into an array | **Read in the socket's buffer** |
| 20 | The follower's entries, copied out of the packet | Left |
| 21 | The rest of the Raft loop, in small objects | Left |
| 32 | Entries read back from files | Left. [Tail pages](cohorts.md) have since come from memory. |
| 70 | Opened pages and their copies | Serving's |
| 150 | Sealing, the storm's searches, and requests | Not Raft's |

Since `7ce2911a3`, a `PlacedCodec` works on the connection's own buffer. That takes 33 of the Raft loop's 74 MB a second, and two copies of each entry, by the profile before it. Its gain in time is too small for our runs to show.
The bytes pass through the same pooled buffers as before, and a decoded message keeps nothing of them. One over 1 MiB is still read into an array, as is anything from a caller who has yet to greet.

## Why entries are not pooled

An entry is held by the log's tail, each follower's outbox, the journal's queue, the state machine and the tail's pages, on four kinds of thread. Pooling it needs a count of holders across all of them, and one miscount serves or stores another stream's bytes.
It would save 6% of the garbage. Collecting took 1.2 of the job's 121 core-µs for each event, so the prize is under a thousandth of the work.

What a pause costs is set by what survives, and by the wait for threads to stop. Pauses were 10 to 25 ms before the storm, and about twice that while its lists were alive.

## Collectors

Runs differ by more than collectors do. So the three nodes of one cluster ran three settings at once, and three runs moved each setting through each node. The job had 3 million events and 90,000 appends a second, on 12 cores of a shared machine. The heap was 2 GB.

| on nodes 1, 2 and 3 | stopped, % of the clock | longest stop, ms | collector's cores | a node's cores outside bulk work, mean |
|---|---|---|---|---|
| **G1, as it is** | 2.5, 3.2, 1.6 | 73, 189, 75 | 0.06, 0.04, 0.03 | 1.63 |
| Parallel, with 1,000 MB young | 2.0, 3.2, 3.6 | 83, 117, 214 | 0.04, 0.08, 0.06 | 1.63 |
| G1 with 1,000 MB young, and compact headers | 4.3, 4.4, 1.5 | 211, 190, 87 | 0.07, 0.08, 0.03 | 1.63 |

We had guessed that Parallel's cheaper barriers would show, in the code or in the compiler. They didn't, and neither did compact headers. G1 stays as it is. ZGC and Shenandoah were [tried before](collection-pauses.md), and not again.

## What stands in the way

In one run at `machine` size, nodes stood still for 3.8% of the job. In the runs above, up to half of that was the wait for threads to stop, which pinning each node to its own cores has since cut. The rest is copying what survives, which less garbage would only make rarer.

## Once more, with [the slow beat](a-slow-beat.md)

At 110,000 appends a second, one node's live path made 178 MB of garbage a second, and its background work 165. The largest parts were followers' entries (27), filtered pages (20), kept batches (19) and whole pages (14). Collecting took 0.14 cores on all three nodes, so we pooled none of them.

Three settings ran at once, one on each node, for one job of 30 s with a storm. They were not moved through the nodes, and `node-1` does more than the others.

| | pauses | ms stopped | longest, ms |
|---|---|---|---|
| **G1, as it is** (`node-1`) | 25 | 480 | 44 |
| Six ages before promotion, with larger survivor spaces | 21 | 363 | 34 |
| 1,100 MB young | 12 | 376 | 140, a full collection |

The second may be better by 0.4% of the clock, which one run can't show. Nothing was changed. The logs showed two things that we didn't follow up:

- Nearly half of the young collections meet a pinned region, probably under zstd's calls. Its 8 MB then go to the old generation whole.
- **All three nodes had a full collection of 130 to 150 ms** in the warm-up, 13 to 15 s after sealing began. About 440 MB survived it.
