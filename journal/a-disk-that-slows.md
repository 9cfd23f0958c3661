# A disk that slows for ten seconds in forty

## The problem

`machine` size has never passed its lag gate, and most of the lag came in [spells 40 s apart](what-binds-the-main-job.md). We suspected the journal's checkpoint, its zeros, or writing behind.

## What the counters showed

We timed every sync, checkpoint and wipe in one full run, on a quiet 32-core machine. Beside it a separate process synced 4 KiB fifty times a second. The job took 111 s, and the lag p99 was 1.8 s.

| | usual seconds | seconds 40 to 46, and 79 to 84 |
|---|---|---|
| The separate process's median sync, ms | 0 to 2 | 36 to 161 |
| Written to the disk, MB a second | 500 to 1,200 | 310 to 500 |
| A checkpoint, seconds | 0.2 | 1.5 to 4.7 |
| Partitions that synced their own files, a second | about 30 | 100 to 480 |
| Median append, ms | 20 to 80 | 430 to 1,040 |

**None of the three suspects causes the spells.** Checkpoints ran about three times a second throughout, no write-behind ran out of memory, and 0.1.0 had the same spells with neither zeros nor writing behind.
The disk itself loses half its speed or more. A flush on such a machine takes 60 µs, so the host must be caching writes, and the period fits its writing them back.

But we made the spells far worse than they had to be. Live events alone need 190 MB a second, which the slow disk still has. Each node also kept 8 MB of range files and 2 MB of checkpoint queued,
and the backfill did not slow at all. Thirty megabytes at the 160 MB a second that are left take 190 ms, which is about what a sync took. Partitions then had over 256 KiB to sync at once, and left the journal.

## Options

| option | verdict |
|---|---|
| Stamp each sector of the journal, and write no zeros | Not built. It saves a third of the live bytes, but needs a new way to tell a torn write from damage, and retirement must still wipe the files. |
| Leave it to the throttle | It limits cores and tasks, and two tasks a node were enough to fill the slow disk. |
| Put routine checkpoints off while the journal's syncs are slow | Built. An event is then written once and not three times, for up to 20 s or 512 MiB. |
| Sync fewer range files at once while those syncs are slow, down to one with rests | Built. |

A checkpoint that a deletion or a scrub asks for never waits, so no erasure does.

## What is not known

**The run was not repeated with these changes**, so their gain is only the arithmetic above. They would not pass the gate alone. In seconds 12 to 16, and in the storm, the disk was quick but whole processes stood still
for 190 to 280 ms, several times, and lag reached 1.9 s. We suspect safepoints that waited for threads of the idle scheduling class, which were then in use.

## Putting checkpoints off was the wrong cure

After 0.3.0, runs at `machine` size still stalled for 10 s with half of the cores idle. So we ran the real journal and 48 logs over a model of a disk: one queue, a bandwidth, and a time for each operation, of which a growing file's sync takes three.
The logs took one node's 66 MB a second, unevenly, and the disk fell from 500 MB a second for 12 s. Cells are p50; p99 in ms from an append to its sync, over those 12 s and the next 4, in one run each.

| MB a second; ms an operation | 85; 0.1 | 110; 0.1 | 125; 0.33 | 160; 0.1 | 250; 0.1 | 500; 2 |
|---|---|---|---|---|---|---|
| Checkpoints put off, as before | 316; 1,127 | 120; 1,657 | 91; 871 | 38; 138 | 10; 30 | 14; 34 |
| Not put off, and a log with a backlog stays in the journal | 473; 1,376 | 124; 648 | 79; 432 | 36; 133 | 9; 31 | 14; 35 |
| That, and others leave it from 48 KiB while syncs are slow | 394; 1,427 | 105; 294 | 166; 395 | 38; 116 | 10; 30 | 15; 34 |
| **The same from 24 KiB** | 153; 411 | 91; 290 | 175; 414 | 37; 113 | 9; 30 | 14; 37 |

The old code stalled for up to 2.5 s on a disk with two thirds more bandwidth than the events need. A log whose write passed 256 KiB synced its own file, which also wrote all that had been put off. That delayed the others, until they passed 256 KiB too.

Now a checkpoint takes the logs one by one, and each then stays out of the journal while the disk is slow, so an event is written little more than once. The price is in the third column: with few operations a second as well, the median doubles.

This is a model, and we have not seen the change meet a real spell. In one spell on our own machine, syncs took 100 to 800 ms for 14 s while the whole disk wrote only 50 to 170 MB a second. That is less than `machine`'s live events, and nothing here would cure it.
