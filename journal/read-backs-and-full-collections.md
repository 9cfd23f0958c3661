# Read-backs, full collections, and the seconds that seal nothing

## The problem

[The main job](the-main-job-after-0.5.0.md#what-stands-in-the-way) stood at 1.4 times `4eb5f2e4`, with three leads left: history read back from the disk, two long pauses in its first seconds, and 8 s of cutovers and retirement.

**We found why history is read back and why full collections come, and gained nothing in the score. No change was kept.** The code is in the commits before "Revert the trials on range files' memory and earlier marking".
Local runs are single ones, on 16 cores of a virtual machine whose other cores and disk were very busy.

## Why history is read back

We had guessed that finished ranges leave memory while they wait for their audits and third copies. **It is mostly the unfinished ones that go.** A node's drafts take equal turns at the disk, so on a slow one they are all half done for seconds.
Memory drops the file that was begun first, which is then a draft. That one is read three times: once to check it, and once for each peer.

The disk's spells can't be had on demand, so a trial build slept 13 ms for each write of history, 40 for each sync and 10 for each read. Its 3.5 million events in 12 partitions make files of the headline run's size.

| on 14 cores | read from the disk by three nodes, MiB: checks; peers; audits | a node's files in memory, MiB: mean; most | the backfill, s |
|---|---|---|---|
| As it is | 277; 555; 257 | 140; 209 | 23.9 |
| The oldest draft gets the disk first | 10; 0; 10 | 77; 145 | 20.3 |
| That, a sealer drops its file once its peers have it, and drafts are dropped last | 0; 0; 0 | 74; 146 | 20.7 |

| on 6 cores, two runs at a time, with no reads in any | files in memory, MiB: mean; most |
|---|---|
| The oldest draft first | 70; 146 |
| That, and drafts dropped last | 76; 154 |
| That, and the sealer drops its file | 57; 105 |
| All three | 54; 122 |

So the order is the cure, and the sealer's dropping saves a fifth of the memory. Dropping drafts last showed nothing, since memory no longer filled. The third run had retried appends, after a leader changed.

## The pauses

In a run of 8 million events with 90,000 appends a second and 300 consumers, **all three log nodes had a full collection, of 151 to 164 ms, about 11 s after sealing began.** The benchmark's clock starts at about that time.

The live load does it, and not the backfill. Each young collection promotes about 200 MB, which soon dies. G1 begins its first marking at 45% of the heap, and frees nothing until three collections later.
By then the old generation has 1,240 MB or more and the young one its 680, so copying fails. Only 410 to 445 MB survive the full collection.

We tried `InitiatingHeapOccupancyPercent=20` with `G1MixedGCCountTarget=4`. A run with 30 consumers had no full collection, and **we wrongly took that for the cure.**
With 300 consumers again and 3 million events, each node had two, of 120 to 198 ms. The earlier marking ends sooner, but the collections after it still promote more than they free.
One run with half the young generation was starved by other programs before its clock started, and showed nothing.

## At the headline size

`bench main-job --size machine --events 12000000`, in turn on an idle 32-core virtual machine with a quiet host. The trial has all three changes to range files, and both options. Bold runs passed every gate, and the others missed only that on lag.

| | `26c09db83` | the trial |
|---|---|---|
| Events a second for each core | 16,470; **16,444**; 15,633 | **13,795; 14,813**; 15,243 |
| Bytes read for each event | 490; 390; 320 | 133; 79; 61 |
| Append p50, ms | 131; 125; 139 | 150; 141; 147 |
| Lag p99, ms | 1,012; 922; 1,270 | 930; 930; 1,622 |
| Pauses of over 100 ms in the first five seconds | 148; none; 149 | 132; none; 157 |
| The backfill's first half, s | 17.9; 20.0; 23.9 | 17.2; 13.8; 15.4 |
| Its second half, s | 20.5; 14.8; 13.1 | 30.0; 29.8; 26.5 |
| Cutovers and retirement, s | 6.7; 10.3; 10.6 | 6.5; 6.7; 7.0 |
| Seconds with the disk over 90% busy | 22; 22; 22 | 33; 32; 26 |
| In those: history, MB/s | 219; 226; 144 | 166; 215; 189 |
| Core-µs an event | 45.8; 43.7; 45.3 | 48.3; 45.7; 46.4 |

**Reads fell to a fifth, and the score to 0.90.** In a spell history was written no faster, so the reads had cost it little. The emulation had made them dear by assumption.
The trial met more slow seconds, and met them later. We don't know whether it caused them, or whether runs in turn fell into step with the host's spells. The two kinds of change were not timed apart.

**The long pauses stayed.** These runs did not log their kind.

## Retirement

Deleting took 2.2 and 2.7 s with 8 million events. A node frees about six logs at once, in pieces of 2 MiB, and we guessed that fewer and larger discards would be quicker. A small program deleted 36 files of 24 MiB beside a writer that synced, twice for each row.

| threads; MiB a piece | GB/s | the median sync, ms |
|---|---|---|
| **18; 2, as three nodes do** | 3.1; 3.4 | 23; 7 |
| 6; 2 | 2.0; 2.3 | 11; 10 |
| 6; 6 | 2.8; 3.5 | 13; 7 |
| 6; 24 | 3.0; 3.4 | 57; 33 |

**The guess was wrong: deleting already goes at the disk's pace.** The proofs before it took 0.5 to 0.7 s at the headline size. In one local run, fetching the keyrings was 0.17 s of 0.54, and the pass over the keys most of the rest.
The coordinator saw them end within 50 to 80 ms. Nothing was changed there, or in the cutovers, which had had [three rounds](a-cutover-by-the-millisecond.md).

## What is left

- **Fresh bytes.** A run writes 12.5 GB of history, and live events take 170 of the 350 to 400 MB a second that a spell allows. So each 10 MB a second saved there gives history a twentieth more.
- **A smaller journal** might spare the host some pages that it must write again. It would triple the checkpoints' syncs, and was not run.
- **What survives a young collection.** Promoting less would cure the full collections at their root. We suspect the tail's pages, and have not looked. A smaller young generation would leave more room meanwhile.
- **The order of drafts** may still pay on a volume that caps reads and writes together. Measure it alone on one, in an order of runs that doesn't alternate.
