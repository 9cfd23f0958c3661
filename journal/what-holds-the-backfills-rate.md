# What holds the backfill's rate

**Problem.** The aims were 20,000 events a second for each core at `machine`, and a migration for 0.33 of the peer's CPU. They stood at 13,400 and 0.45.

**Result. Both are missed.** Two designs were tried, and neither was kept. [The tail](the-last-tenth.md) did shrink.

## Putting off the third copy

A range counts once two replicas have it, and the disk has no history to write during the cutovers. So while a node's own drafts queued for the disk, a trial offered each file to one peer only, and the third replica fetched it once the queue had gone.
The code is in the commit "Try putting off a range's third copy while drafts queue for the disk".

`bench main-job --size machine --events 6000000`, in turn on an idle 32-core virtual machine with a quiet host:

| | as it is | the trial |
|---|---|---|
| Events a second for each core | 11,485; 12,383; 11,768 | 11,078; 11,905; 10,334 |
| The backfill, s | 26.4; 20.9; 25.0 | 21.7; 25.1; 28.5 |
| Cutovers, s | 3.7; 5.7; 4.3 | 7.7; 3.7; 5.4 |
| Retirement, s | 2.5; 3.6; 2.5 | 4.5; 2.7; 2.4 |
| Seconds with the disk over 90% busy | 16; 11; 16 | 18; 18; 25 |
| Bytes read for each event | 1,124; 1,155; 1,213 | 1,155; 1,303; 1,392 |
| Lag p99, ms | 913; 725; 659 | **1,098**; 741; 770 |

**It lost in each pair,** where we had hoped for 5 to 15%. Only the first run shows the intended shift, and its cutovers and retirement took longer by more than the backfill saved. A cutover's commit waits for the same disk, so those seconds are not free.
We did not count how many copies were put off. The other two runs may have put off few.

## Fewer ranges

This is a profile of `bench peer --only shredlog --targets T1 --events 3000000` on five cores, by async-profiler. A range there has only 7,800 events.

| | % of samples |
|---|---|
| Sealing: decoding, scanning, the cipher and blocks | 15.6 |
| The audit's own code | 15.1 |
| Finding keys for both, and opening the shards' keys | 7.1 |
| Other background work: reading files, and reading them back | 11.5 |
| Raft, loops, the journal and calls between nodes | 27.4 |
| Writing and shipping files, and other chores | 10.1 |
| Compiling and collecting | 11.3 |

The fifth row goes by ranges and by seconds, so we tried larger ranges. Cells are CPU-seconds a million, in the order run, on a shared machine.

| 0.6.0 | this release, 8 ranges a partition | 3 | as few as 16 MiB allow |
|---|---|---|---|
| 14.7 | 13.7 | 13.6 | 13.0 |
| 13.9 | 14.9 | 19.0 | 17.2 |

The neighbours grew busy for the last two, which say nothing. The first row's gain is at most 5%, and the peer's full 10 million events have ranges three times as large already. So nothing was changed.
This release's fixes to sealing, and its reading back of every file, cost less than the runs differ.

## What stands in the way

- **At `machine`, the disk.** 20,000 means 37.5 s for 12 million events. History and the live load would then write about 500 MB of fresh blocks in every second of the clock, which is the most that the disk takes in a slow spell. In those seconds history got 160 to 200.
- **On real machines, the rest of the machine.** On twelve of four cores, the background threads had 35% of the samples, the network's tunnel and its kernel workers 19%, and shipping 6%. The cores were 91% busy.
- **Against the peer, a flat profile.** The aim needs 27% less. The code for each event is under a third of the samples here, the cipher and the compressors are about half of that, and no piece that could be left out has 2%.

Not tried: a node asks each key shard separately, 340 times a second on those twelve machines, where one question could serve all of a machine's shards. More tasks in hand might also fill some of their idle 7%.
