# One write or two

## The problem

[Without the zeros](a-journal-without-zeros.md), a live byte is still written twice on each replica: in the journal, and in its partition's file. At `machine` size that is 420 MB a second for 210 of events, and the target was 250.
The disk binds the main job there. It has slow spells of 12 to 30 s, in which it writes 400 to 480 MB a second and history gets 30 to 90. So we expected every live byte saved to go to history.

**That was wrong for this disk, and the second write stays.** The target is missed.

## A model on the real disk

A small program wrote for three nodes of 48 logs, at 66 MB a second each, for 4 s. It ran once for each row, on ext4 in a shared virtual machine.

| design | round, ms | MB a second | writes a second | cores | sync p50; p99, ms |
|---|---|---|---|---|---|
| Journal, then own files | 8 | 398 | 1,800 | 0.19 | 2.1; 29 |
| | 32 | 403 | 1,500 | 0.11 | 4.1; 6.8 |
| Own files only | 8 | 322 | 46,000 | 2.97 | 7.3; 31 |
| | 32 | 230 | 12,000 | 1.29 | 9.3; 16 |
| | 64 | 214 | 5,900 | 0.58 | 12; 18 |
| The same, past the page cache | 32 | 231 | 12,000 | 0.93 | 8.9; 13 |
| The journal's copy only | 2 | 306 | 5,600 | 0.27 | 0.7; 1.1 |
| | 8 | 224 | 1,300 | 0.09 | 1.4; 1.9 |
| | 32 | 203 | 600 | 0.05 | 5.2; 6.5 |

A file's own sync writes its last page again, and its inode. So own files save little until rounds are longer than we want a whole append to take.

Keeping the journal's copy writes well, and pays later. At rounds of 8 ms, one log was read back cold at 160 MB a second against 890, and deleting 5 MB of it took 500 discards against 16. At 2 ms, it was read at 48 and deleted at 24.
Replays, rebuilds and backups read one log, and retention and scrubs delete from one.

## In the product

One run each of the main job, with 1.5 million events and 100,000 appends a second, on 11 cores. The cores were full, and every gate passed.

| | live load: MB a second; the disk's writes a second; disk threads' cores | events a second for each core | append p50; p99, ms |
|---|---|---|---|
| **Journal, then own files** | 277; 10,000; 0.51 | 8,529 | 55; 410 |
| Any batch over a page in its own file (`6f678bc93`, reverted by `f6ced1c26`) | 163, and about 55 of inodes; 33,000; 1.72 | 7,813 | 68; 395 |
| The journal's copy only (`cb551b202`, reverted by `2052b7b7b`) | 162; 8,000; 0.47 | 8,223 | 61; 330 |

The last is an upper bound. It keeps its map of extents in memory, and neither recovers nor deletes anything. A real one needs a stored map, and a collector that copies the survivors of shared files, which is the second write again.

## Only while the disk binds

Own files cost cores, but when the disk binds, a quarter of them are idle. So in `37a28500e`, once history has been held back for about 2 s, busy partitions skip the journal and sync every 48 ms, each at its own phase. `5bc7fdc43` reverts it.

| | always the journal | own files while the disk binds |
|---|---|---|
| `machine` size, three runs each in turn: events a second for each core | 6,510; 8,136; 9,265 | 9,007; 9,981; 7,557 |
| Append p99, ms | 498; 631; 406 | 512; 733; 440 |
| Lag p99, ms, whose gate is 1,000 | 774; 946; 680 | 827; **1,020**; 700 |
| In slow spells, MB a second: in all; of history | 400 to 480; 30 to 90 | 265 to 330; 10 to 100 |
| A cap of 120 MB a second on each node's writes, emulated in the process. One run each, at 90,000 appends a second: the backfill, s | 36.4 | **22.6** |
| Its append p50; p99, ms | 54; 352 | 82; 328 |

The fourth row decided it. The bytes were saved, and history got none of them. **In a spell this disk takes about 270 MB a second of fresh blocks, and writing over the journal is free.** It looks like a host that caches writes and throttles newly dirtied pages. A probe of the disk alone had no spell, and held 900 MB a second of fresh blocks with the journal's writes or without.

We had a hint and read it late: the build that still wrote zeros moved 100 to 200 MB a second more in its spells.

## When to bring it back

On a volume with a true cap on bytes, as most cloud disks have, the last two rows say that it could make a backfill 1.6 times as fast. It was left out because it gains nothing on the disks that we can measure, has the worse tail in each pair, and missed a gate once.
It also needs about 2,600 operations a second for 48 busy partitions, and such volumes cap those too. Measure it on one before reverting the revert. A disk whose syncs pass 25 ms already sends large batches [to their own files](a-disk-that-slows.md).

## Also tried

Partitions' files could bypass the page cache, or leave it after each checkpoint. Writing 48 files in pieces of 256 KiB took 0.5 CPU-ms a megabyte through the cache, 0.7 with eviction and 0.4 direct. At best that is 0.03 cores at the peak, and a new leader would read from the disk.

## What stands in the way

Fresh blocks: 210 MB a second of live events, and 1,060 bytes for each historical one. Neither is a copy that can be dropped. In CPU, each sync of the journal costs a node about 160 µs, so fewer rounds save more than fewer bytes.

## Since

The third design [did gain in the disk's slow spells](the-main-job-after-0.5.0.md#one-write-again-with-history-held-back-less) once history was held back less. But that gain was the pace's: [a model that split the two](sharing-a-slow-disk.md) found the ring nearly free, and own files worse than two writes.
