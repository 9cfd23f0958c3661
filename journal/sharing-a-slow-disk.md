# Sharing a slow disk

## The problem

The disk bound [the main job](the-main-job-after-0.5.0.md). In its spells history got 30 to 80 MB a second. A trial that [skipped the journal](one-write-or-two.md) and also held history back less got 70 to 220,
and we took that to mean that the journal's second write was the cost. The two changes had not been split.

## Asking the disk

A plain program played three nodes on an idle 32-core virtual machine, and changed its load every 2.5 s, so that each spell met every load. History was six direct writers of 512 KiB, with no pace.
Cells are MB a second in each turn that fell in a spell, from two runs of 45 s.

| beside history | history | partitions' files | the journal's ring | an append's sync: p50, ms |
|---|---|---|---|---|
| Nothing | 563; 546; 519; 409; 531; 521; 435 | | | |
| A ring, each entry in one write | 525; 517; 459; 369; 466; 389; 463 | | 208 | 14 to 22 |
| The ring, and 144 files synced one by one | 348; 298; 345; 326; 281 | 144 to 184, of 210 | 208 | 23 to 27 |
| No ring, and the files synced every 48 ms | 308; 218; 216; 231; 231; 252; 158 | 203 to 282 | | 41 to 65 |

**A spell limits fresh blocks. The ring's 208 cost history about 50, and one write is worse than two,** since thousands of small syncs cost this disk more than the ring does.
Four more runs, with three to six writers of 256 KiB to 2 MiB, ranked the loads the same way in most turns. Writes of 1 or 2 MiB got no more for history, and made syncs half as slow again or worse.

The earlier model had starved its ring, and that was the clue. This disk serves one queue in order, so each writer gets one request for each pass of the queue.
The model wrote its ring in pieces of 128 KiB, and **our journal wrote in pieces of 512 KiB, one after another.** So it got a third of the disk at most, fell behind, and made the pace choke history.

## What changed

| change | why |
|---|---|
| A journal entry of up to 8 MiB is one write. | The live load then gets all that it needs, whatever else is queued. |
| A checkpoint syncs three files at a time. | Each waits for its bytes, its inode and a flush. By arithmetic, 48 in turn take over 2 s in a spell, and the journal then outgrows its 96 MiB into fresh blocks. |
| Batches leave the journal when its syncs take 100 ms, and not 25. | Every spell passed 25, and so chose the table's worst row. A disk with a true cap on bytes still gets there. |
| `DiskPace` grants a share of time, and falls only when syncs take 50 ms. | See below. |

**A share of time.** The old pace set bytes a second, down to 10 MB. On real machines, a node whose syncs were slow for another reason stayed there, and held retirement up for 62 s.
Then each of a node's two writers rested for up to seven times as long as its write took. On a full disk that leaves next to nothing, since writes are slow. On an empty one it is still a quarter of a writer's speed.
So the pace needn't know who made the syncs slow, and the sample of their quiet time is gone.

## The gain

`--size machine --events 6000000`, in turn. The four changes were measured only together, and the pace has since changed again, as below.

| | one write, `72f85d78` | these changes |
|---|---|---|
| Events a second for each core | 9,180; 7,004; 8,174 | 10,930; 11,432; 12,066 |
| Append p50, ms | 86; 201; 186 | 57; 54; 52 |
| Lag p99, ms, whose gate is 1,000 | **1,004**; 918; 913 | **1,114**; 762; 803 |
| Seconds with the disk over 90% busy | 18; 38; 30 | 6; 12; 5 |
| In those: history, MB a second | 136; 121; 125 | 119; 150; 67 |
| In those: the disk's writes a second | 6,600; 6,400; 6,400 | 3,600; 3,700; 3,600 |
| Waiting for the host, core-seconds | 35; 7; 6 | 5; 1; 1 |

The gain is in fewer slow seconds, and not in more history in each. We can't see the host, so we don't know whether small syncs prolong its spells or the trial was unlucky three times.

## Where the disk's time goes

We traced every request in three runs of 9 million events. These are the ranges of their seconds in spells. A request's time is from the last completion to its own, which is rough when several end together.

| | requests a second | MB a second | of the disk's time |
|---|---|---|---|
| Partitions' files | 490 to 550 | 190 to 200 | 24 to 30% |
| History | 320 to 380 | 160 to 195 | 13 to 15% |
| The journal | 270 to 390 | 120 to 145 | 9 to 11% |
| Inodes and other metadata | 1,230 to 1,380 | 5 | 18 to 20% |
| Flushes | 440 to 690 | | 7 to 8% |
| Single pages: tallies, small entries and files' last pages | 320 to 540 | 1 to 2 | 5 to 6% |
| Reads | 140 to 270 | 45 to 80 | 2 to 4% |
| Discards | 40 | Under 10 | 1% |

**No other bytes are worth cutting.** In a trace by process at half size, each keeper wrote 2 MB a second, and key shards share the journal. Retirement discards 1.0 to 1.6 GB a second.

But **a sync is three trips through the queue:** its bytes, its inode and a flush. This ext4 has no journal of its own, and so writes an inode whose time alone has changed. We know no portable way to spare that.
An append for a new person waits for three syncs in turn. So its tail is set by the queue's length, and a checkpoint put nine files of 1.4 MB into it at once.

## A short queue

Whole runs differ too much in their spells to be compared, so settings took turns of 4 s within three runs of 10 or 12 million events. Rows are means of the seconds in spells, less each turn's first. Compare only within a group.

| | seconds | history, MB a second | append p50; p99, ms | lag p99, ms |
|---|---|---|---|---|
| As above | 13 | 176 | 275; 605 | 856 |
| Files written as they grow, and patches of up to 2 MiB | 17 | 162 | 381; 678 | 931 |
| **That, with one writer of history** | 12 | 201 | 283; 527 | 763 |
| | | | | |
| **Written as they grow, and yielding at 25 ms** | 14 | 135 | 185; 387 | 594 |
| That, with patches of up to 2 MiB | 18 | 140 | 198; 392 | 612 |
| Those, and yielding at 15 ms | 13 | 134 | 164; 333 | 532 |
| | | | | |
| Yielding at 25 ms, in two runs | 12 | 67 | 212; 466 | 705 |
| **At 40** | 15 | 158 | 212; 497 | 748 |
| At 55 | 14 | 184 | 265; 520 | 774 |

**On a full disk, a second writer only lengthens the queue.** So `DiskPace` now sets how many writes are in hand on average, from two down to a quarter, and yields at 40 ms. Larger patches changed nothing, and were left out.

Writing files as they grow, with `sync_file_range`, is **not shown to gain by itself.** Its turns also paid for what the first row's had left unwritten. It stays because every setting with a short tail had it.
A first try at these turns met a busy host, and showed nothing. The turns are in the commits whose titles begin "Try" and end "in turns of 4 s".

## What stands in the way

In a spell we write 300 to 400 MB a second of fresh blocks, where the model's best was 500. Live events take half of that. What is left to gain is in the inodes, and in the size of a stored event.
None of this has met a cloud volume with a true cap on bytes, where [one write](one-write-or-two.md#when-to-bring-it-back) may still win.

## What was checked

`JournalCrashTest` cuts the power at every change of the disk while writes go by turns to the journal and to their own file. It catches a large write that is acknowledged unsynced.
`OwnSyncsTest` holds a worker in a checkpoint's sync, which the simulation's one thread never does.
80 `system` seeds passed on the way, and so did a recorded history of two rounds on real processes, while the pace yielded at 25 ms. No seed was made to switch paths by a write's size.
