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
Now each of a node's two writers rests for up to seven times as long as its write took. On a full disk that is next to nothing, since writes are slow. On an empty one it is still a quarter of a writer's speed.
So the pace needn't know who made the syncs slow, and the sample of their quiet time is gone.

## The gain

`--size machine --events 6000000`, in turn. The four changes were measured only together.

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
