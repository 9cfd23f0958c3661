# Collection pauses, and memory that is dear the first time

## Problem

An append needs its partition's leader, a follower, and usually a key shard's leader, so on three nodes it waits out every node's pauses. In
the main job at `machine` size each node was stopped for 17 to 21% of the time: seven safepoints a second, with a median of 24 ms. We found it
by logging safepoints beside timers on an append's stages, after a change of threads and syncs had made no difference to its p99.

## Causes

| what the logs showed | why | cure |
|---|---|---|
| A third to a half of each pause was spent waiting for threads to stop | Three nodes each made 16 bulk threads for 16 cores. Most were off their core in the middle of Java code. | `local start` gives each node its share of the cores (f50be60). |
| A marking cycle every 1.5 s | With 1 MB regions, any array over 512 KB went straight to the old generation. | 8 MB regions (f50be60). |
| 100 MB or more copied in a pause | Opened pages were kept for 3 s. | A page goes once every recent reader has passed it (5e078e0). |
| 0.9 GB of garbage a second on a node, at half size | A fifth was our own copies of log frames, and a fifth the cipher's memory segments. | Gathered writes and pooled read blocks (f566d77). |
| Pauses of 110 to 180 ms, then ten short ones a second | The collector was the first to touch its old regions. G1 then took copying to be slow, shrank the young generation to 80 MB, and promoted everything. | A floor under the young generation (88a80a3), and `HeapPages` (c7ac03e). |

These virtual machines give free pages back to their host, so a page's first use costs about 2.5 ms a megabyte. The same goes for the page cache: a
4 MB write and sync took 11.6 CPU-ms through the cache and 0.3 with direct I/O. It also made answers of several megabytes dear, since Netty does not pool buffers that large (c5c8af8).

## Collectors

One run each, at `machine` size with 10 million events, on 32 shared cores whose host took 1 to 76 CPU-seconds a run. So they rank nothing closely. Pauses are over three nodes and 15 s.

| collector, at about f566d77 | time stopped | median pause | collector's cores | compiler's cores |
|---|---|---|---|---|
| G1 (the noisiest run) | 8.3 s | 32 ms | 1.1 | 0.8 |
| Parallel | 5.0 s | 109 ms | 0.6 | 1.3 |
| ZGC | 2.1 s, four fifths of it waiting for threads | 0.9 ms | 1.0 | 1.0 |
| Generational Shenandoah | 3.1 s, three quarters waiting | 9.5 ms | 0.6 | 2.1 |

At 8892d01, over 20 s, ZGC stopped for 6.6 s and used 1.0 cores, and G1 (with threads sized for 10 cores a node) for 4.6 s with 0.4. With every core busy, reaching a safepoint costs as much as a
young collection, and ZGC needs five times as many. G1 stays. ZGC would suit a node with idle cores.

## The compiler

On a node the optimising compiler never caught up during a migration. One run each, at half size, in cores over the whole job:

| | compiler | Raft loops, appends and Kafka | seconds |
|---|---|---|---|
| Default | 1.10 | 1.97 | 24.1 |
| **Less inlining** (07d8f61 is close to it; bulk threads were at nice 0 in this run) | 0.45 | 1.95 | 21.0 |
| Only per-event packages optimised | 0.41 | 2.29 | 23.2 |

An ahead-of-time cache with method profiles was not tried for nodes. It would need a training migration in every build, and it makes compilation start sooner, not cost less.

## The clients' collector

With the servers' p99 at 140 ms, one half-size run still lagged by 3 s. The benchmark's own heap was growing from 1 to 28 GB, in pauses of up to 336 ms. At `machine` size it now starts large and touched.

## Touching the heap

`-XX:+AlwaysPreTouch` halved the time stopped (10.7 s to 5.7 s in 60 node-seconds), but makes an idle three-node cluster hold 6 GB and start seconds later.
`HeapPages` waits until a quarter of the heap has been used ([at first a third](what-a-short-run-wastes.md#fresh-memory)). On [a crowded machine](small-machines.md) a small part is touched at the start instead.

## Wrong guesses

- We expected `SCHED_IDLE` to keep bulk work out of the way. It did, but a thread that gets no core can't reach a safepoint: waiting for threads rose from 3.5 to 6.0 s in 60 node-seconds.
- A pause goal of 10 ms looked safe. G1 can meet it only by collecting more often, and what survives is the same.
