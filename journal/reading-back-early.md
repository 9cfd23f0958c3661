# Reading new files back early

## The problem

Since [owned-4](bugs/migration/owned-4-a-check-in-memory-counted-as-a-read-back.md), retirement waits until every replica has read each of its range files from the disk. That began when retirement did, up to a second late, and took one file and one block at a time.

At `machine` with 6 million events, in turn, retirement took 2.3, 2.6 and 2.6 s in 0.6.0, and 15.3, 13.7 and 8.4 s with that fix. The disk's reads rose from 180 bytes an event to about 1,200.

## Options

| option | verdict |
|---|---|
| Have only most replicas read | No. It weakens what retirement proves. |
| Have the check before a file's naming read the disk | No. It puts the read on each range's path, when the disk is fullest. |
| Read from the end of a partition's audit, beside the cutovers | Built, and no better: see below. |
| **Read each file after its audit, in a turn that no draft wants** | **Chosen.** |

A reading has always counted for six hours, so an earlier one still shows that the disk has what was written. But damage to every copy between that reading and retirement is no longer caught, as it wasn't in 0.6.0. That is [barges-1](bugs/migration/barges-1-damage-after-the-early-reading.md). A node that restarts still forgets them all.

The readings share `Syncs`' turns, so they slow down when appends' syncs do. Only files that this process wrote are read early, so a restart sets off no burst. Retirement's own readings take no turns, since another stream's backfill could keep them waiting.
`checkAll` now reads 512 KiB at a time, and two files are read at once.

## Measured

`machine` with 4 million events, three runs of each in turn on a quiet host. Every gate passed in all nine. In the starred runs the disk had a slow spell during the backfill.

| seconds | at retirement | **after each audit** | after a partition's audit |
|---|---|---|---|
| Backfill | 22.3\*; 12.3; 11.1 | 11.8; 12.3; 16.1\* | 13.6; 12.5; 21.1\* |
| Cutovers | 5.2; 3.7; 5.3 | 3.3; 9.0; 6.9 | 4.3; 6.1; 6.7 |
| Retirement | 7.3; 7.2; 9.0 | 2.0; 2.7; 2.1 | 2.0; 3.0; 3.8 |
| Those two together | 12.5; 10.9; 14.3 | 5.3; 11.7; 9.0 | 6.3; 9.1; 10.5 |
| Append p99, ms | 457; 338; 247 | 313; 578; 432 | 371; 510; 541 |
| Lag p99, ms | 733; 627; 473 | 553; 901; 672 | 696; 815; 819 |

**Retirement is as quick as 0.6.0's again, but on one disk not all of that is gained.** Cutovers were slower in two runs, probably because their syncs waited behind what was left to read. The percentiles are over a shorter clock, with fewer quiet seconds in it.
The bytes must be read some time, so only a disk with time to spare hides them. The stand-in's were 15% busy.

On 12 real log machines with 100 million events they were hidden. Retirement's checks took 19.0 s before and 2.3 s after, all of that for the proofs of keys, and the backfill 85.7 and 88.3 s. That is one run each, on different machines.

The trial differed by one line, which passed over a partition's files until all its ranges were settled.
