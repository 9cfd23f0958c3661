# What an append waits for

## Problem

At `machine` size the live load fell a minute behind and never caught up. We suspected syncs behind the backfill's writes. Timers on each stage, at half
size (75,000 appends a second, servers on 8 cores, 70f8fc1), said otherwise. Milliseconds, over the 5 s windows of a backfill:

| stage | median | p99 |
|---|---|---|
| Keys | 6 to 16, until most exist | 50 to 150 |
| Decoding and sealing | 1 to 2 | |
| Proposal to commit | 5 to 12 | 39 to 77 |
| One sync of the journal | 0.6 | 6 to 14 |
| Whole request, in the server | 13 to 34 | 87 to 237 |

A fifth of live events name someone from history who has no key yet. So nearly every request is two commits in a row, and some twenty hand-offs between threads.
The servers woke threads 85,000 times a second, each thread waited two or three times as long for a core as it ran, and a node's key shards synced 1,500 times a second.
At full size [collection pauses](collection-pauses.md) were larger than all of that.

## What changed

| change | commit | evidence, at half size |
|---|---|---|
| One loop runs every group and owns their sockets. All groups share the journal. | 595fd0b | Flushes fell from 5,700 to 4,100 a second, and the disk threads' wake-ups from 33,000 to 19,000. The p99 did not move. |
| The loop rests between long turns. | cfb2124 | [shared-sync.md](shared-sync.md) |
| Fetches that will wait out their time nap. | 5e078e0 | With [the collector's cures](collection-pauses.md), safepoints fell from 265 to 39 in 12 s. |
| Consumers have their own workers and socket threads, and a replay yields to slow appends. | a6b290c | The server's median in the first 10 s fell from 32 to 13 ms (one run each, 300 consumers). |
| Filtered copies are evicted before pages. | 3f1584a | By arithmetic the cache held 1.3 s of the tail at full load. Past that each late consumer opens events for itself, and stays late. |

## What failed

- `SCHED_IDLE` for bulk threads, because of safepoints and of locks that such a thread holds. They have nice 10 and `SCHED_BATCH`; nice 0 and 3 were no better.
- The JDK's `SecureRandom` takes one lock for the process, and Raft drew from it for every message. The loop stalled behind bulk threads there, and behind a lock for making folders.
- A first whole-machine profile, with the clients on busy cores, never got to its clock.

## What is left

T2's 25 ms is missed. With no migration the server's own p99 is about 23 ms at half size. During one, the cores are all busy, young collections take 20 to 35 ms
on each of three nodes, and a busy thread waits about as long as it runs. In order of what we expect them to give:

1. Leave a fifth of the cores idle during a backfill. That trades the main figure for this one, and would let ZGC's short pauses count.
2. Keep opened pages off the heap, so that nothing large survives a collection, and a copy is saved for each answer.
3. Write partitions' files from another thread, with direct I/O. A write into fresh page cache is the loop's commonest stall.
4. Give the journal a file that is written beforehand: 0.36 ms and 104 CPU-microseconds a sync of 128 KB, against 0.83 ms and 392. It needs another way to tell a torn write from damage.

The last two were later built, without direct I/O: see [write-behind.md](write-behind.md).

Plaintext still takes a sync for each partition. The journal would be a second place for a scrub to reach, even for entries that were truncated.
