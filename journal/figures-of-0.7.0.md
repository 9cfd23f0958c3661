# The figures of 0.7.0

[The manual](../docs/benchmarks.md) has the headline figures and their commands. This page has where the time went, and each comparison that led there.

Each comparison had its own otherwise idle 32-core AMD EPYC virtual machine, which touched most of its memory first. The builds ran three times each, in turn, under one checker, with the servers' collections logged. No run was repeated or left out. **Compare only within a table.**
*Waiting for the host* is in core-seconds over a whole run, and over 30 means a busy host. A *slow second* has the disk over 90% busy. Every answer was right in every run.

## The main job

`--size machine --events 12000000`. All six runs passed every gate. **The tail is shorter, and the rate lower: 0.89 of 0.6.0's by the medians, and lower in each pair.**

| | `c7a70b01` | `38134cf2c` |
|---|---|---|
| Events a second for each core | 15,652; 14,735; 16,499 | 14,991; 13,953; 12,120 |
| Seed | 1039984280; 1758823873; 994911377 | 1012891984; 495473221; 620543965 |
| The backfill, s | 37.6; 43.6; 38.2 | 42.8; 42.5; 53.9 |
| Cutovers, s | 5.0; 3.4; 3.2 | 3.6; 5.0; 3.5 |
| Retirement, s | 5.4; 3.9; 4.0 | 3.6; 6.3; 4.4 |
| Slow seconds | 22; 34; 26 | 32; 34; 44 |
| In those: history, MB/s | 232; 194; 198 | 267; 239; 222 |
| In those: a typical second's append p50, ms | 148; 174; 215 | 118; 108; 110 |
| In the others | 92; 123; 87 | 73; 64; 62 |
| Disk bytes an event: written | 2,346; 2,378; 2,255 | 2,424; 2,570; 2,749 |
| Read | 473; 476; 489 | 1,345; 1,405; 1,308 |
| Full collections, on three log nodes | 3; 4; 2 | 0; 0; 0 |
| The old generations' growth, GB | 6.2; 7.8; 5.1 | 2.8; 3.3; 3.4 |
| The worst second's lag p99, ms | 1,229; 1,434; 1,049 | 913; 926; 1,180 |
| Waiting for the host | 4; 1; 1 | 3; 1; 9 |

| core-µs an event | `c7a70b01` | `38134cf2c` |
|---|---|---|
| Sealing, auditing and the replay | 15.5; 14.8; 14.1 | 15.8; 15.5; 17.5 |
| Shipping, and the threads that write files | 5.3; 5.2; 5.1 | 6.0; 5.9; 6.8 |
| Appends | 9.3; 9.3; 8.3 | 10.5; 10.8; 13.1 |
| Fetches | 6.7; 6.9; 6.0 | 7.8; 8.4; 10.3 |
| Keepers | 3.9; 3.9; 3.6 | 4.3; 4.2; 5.1 |
| Compiling | 4.2; 4.2; 4.0 | 4.6; 4.2; 4.8 |
| **All, with the rest** | **48.4; 47.9; 44.3** | **52.5; 52.8; 61.7** |

The live load's stages grow with the clock's length. For each second of it, appends took 2.4 to 2.5 cores against 2.2 to 2.3, and fetches 1.9 to 2.0 against 1.6 to 1.7.

**We did not find which change costs the rate.** There are three suspects, and none was timed alone at this size. [Reading every range file back](the-cost-of-0.7.0s-fixes.md) nearly triples the disk's reads.
Appends and fetches take half a core more, probably for their shorter beats. And history now yields to slower syncs sooner, though it was written faster in slow seconds than before.
The newer build met more slow seconds. It always ran second, and the disk's spells may have fallen into step with the turns.

## Where the time goes

These are the three runs of `38134cf2c`. **They took 50.0, 53.8 and 61.9 s, or 3.8, 4.1 and 4.3 times their limits of 13.1, 13.0 and 14.5 s.** A limit is the longer of these two, and 3 ms for each of 300 cutovers:

- Cores, 3.6 s: 12 million events at 4 µs, on 16 cores less 2.7 for the live load.
- The disk, 12.2, 12.1 and 13.6 s: about 1,040 bytes an event on all replicas, live events too, at 1,168, 1,186 and 1,081 MB/s. That is what it wrote for each busy second, when fullest. The reads are not counted.

| phase, in seconds of the clock | half | 90% | all | the long tail |
|---|---|---|---|---|
| Sealing: log nodes | 42.3; 41.8; 53.0 | 42.5; 41.9; 53.1 | 42.5; 41.9; 53.1 | 0; 0; 0 |
| Sealing: events | 19.5; 24.5; 24.4 | 40.9; 36.9; 51.8 | 42.3; 41.8; 53.1 | 1.5; 5.0; 1.3 |
| Audit: events | 23.6; 28.8; 25.5 | 41.9; 37.9; 52.8 | 42.8; 42.5; 53.9 | 1.0; 4.6; 1.1 |
| Cutover: consumers | 44.9; 46.0; 56.8 | 46.4; 47.0; 57.4 | 46.4; 47.4; 57.4 | 0; 0.4; 0 |
| Retirement: log nodes | 50.0; 53.1; 61.9 | 50.0; 53.1; 61.9 | 50.0; 53.8; 61.9 | 0; 0.6; 0 |

| request, ms | typical | slowest 1% |
|---|---|---|
| Append | 96; 92; 99 | 422; 358; 569 |
| Append until delivered | 257; 241; 252 | 676; 590; 885 |
| Cutover | 9; 13; 10 | 75; 53; 44 |
| Erasure | 241; 256; 274 | 1,958; 1,319; 2,195 |

| % of the servers' cores, up to the 90% | sealing | cutover | retirement |
|---|---|---|---|
| Computing | 66; 64; 61 | 53; 52; 57 | 46; 35; 44 |
| Sending | 12; 12; 13 | 10; 10; 11 | 10; 11; 11 |
| On disk | 3; 3; 3 | 4; 3; 4 | 8; 6; 8 |
| Waiting for the disk | 11; 11; 12 | 4; 8; 3 | 22; 32; 22 |
| Waiting in pauses | 2; 2; 2 | 1; 2; 2 | 1; 1; 1 |
| Waiting for replies or work | 6; 8; 9 | 28; 24; 24 | 12; 14; 14 |

No node was last: the three share one disk, and ended within 0.2 s of each other.

## What stands in the way

The aims were 20,000 events a second for each core, and an append p50, p99 and lag p99 of 60, 300 and 600 ms in every run. All are missed.

- **The disk, for the rate.** 20,000 means 37.5 s, and so a backfill of 29 s, which writes 12.5 GB of history at 430 MB/s. Two thirds of the seconds were slow, and those took 222 to 267 MB/s.
- **Then the cores.** In short runs that met few slow seconds, they were 95 to 98% busy and the backfill sealed about 340,000 events a second. 12 million would take 35 s at that rate, though those runs' code was colder. The live load takes half of the cores.
- **The disk again, for the tail.** A typical slow second has an append p50 of 110 ms and a p99 of 256 to 305. The others have 62 to 73, and 161 to 174. The worst seconds are the first two, the storm's, and those of a slow disk.

## Each change, at `machine`

These runs are shorter, so their scores are lower. Their waits for the host were 16 at most. All passed every gate but the one that is marked.

| 4 million events | `c4fd8e91d` | reading back during the backfill | reading back after each partition's audit |
|---|---|---|---|
| Events a second for each core | 7,190; 10,742; 9,840 | 14,609; 10,458; 10,002 | 12,561; 11,576; 7,921 |
| The backfill, s | 22.3; 12.3; 11.1 | 11.8; 12.3; 16.1 | 13.6; 12.5; 21.1 |
| Cutovers, s | 5.2; 3.7; 5.3 | 3.3; 9.0; 6.9 | 4.3; 6.1; 6.7 |
| **Retirement, s** | 7.3; 7.2; 9.0 | **2.0; 2.7; 2.1** | 2.0; 3.0; 3.8 |
| Lag p99, ms | 733; 627; 473 | 553; 901; 672 | 696; 815; 819 |

The next three builds had paced answers, pages kept for each view, and the changes to storms. Storms took 2.0 to 2.5 s against 2.2 to 2.7, which shows no change.

| 4 million events | `c4fd8e91d` | a reserve of 40%; beats halved on a slow disk | 40%; never halved; larger survivor spaces | 10%; always halved |
|---|---|---|---|---|
| Events a second for each core | 9,655; 9,013; 6,721 | 9,153; 8,247; 6,180 | 9,088; 7,890; 8,640 | 9,101; 6,105; 7,252 |
| **Full collections** | 1; 1; 2 | **0; 0; 0** | **0; 0; 0** | 1; 3; 1 |
| Lag p99, ms | 528; 745; 721 | 500; 664; 676 | 795; 680; 684 | 590; 737; 565 |
| Fetches' cores, on a quick disk | 1.8; 1.7; 1.7 | 2.5; 2.7; 2.9 | 2.5; 2.4; 2.5 | 3.0; 3.7; 3.2 |

The reserve ends the full collections, and the pages alone don't. The dearer fetches came from a replay that went ahead of the backfill, and from pacing on loopback. Both were mended, and `acc45b377` took 1.7 cores again.

| 6 million events | the longest partition first | and the third copy put off, since reverted |
|---|---|---|
| Events a second for each core | 11,485; 12,383; 11,768 | 11,078, missing the gate on lag; 11,905; 10,334 |
| Lag p99, ms | 913; 725; 659 | 1,098; 741; 770 |

The changes between the next two builds were chiefly to appends: a quicker start of each log file, one judge of a slow disk, and less weight for background work on two cores. Proofs also became quicker. They were not timed apart.

| | `acc45b377` | `c250e46bb` |
|---|---|---|
| 5 million events: a second for each core | 12,846; 13,143; 15,427 | 10,795; 13,476; 12,556 |
| Append p99, ms | 334; 336; 371 | 532; 483; 496 |
| Lag p99, ms | 557; 532; 643 | 758; 877; 799 |
| Slow seconds | 5; 7; 4 | 13; 13; 6 |

**That shows no gain, and a worse tail in each pair,** with more slow seconds. The appends' beat was halved afterwards, and was timed only by turns within runs, where it cut the p50 by 37 to 63%.

## Two cores

`--size small` was not run on 0.6.0 again, nor on the final build.

| | `acc45b377` | `c250e46bb` |
|---|---|---|
| Events a second for each core | 5,602; 4,639; 5,659 | 2,905; 4,213; 2,319 |
| Seed | 1671018500; 1349039538; 2052129695 | 719216891; 972281740; 1530297759 |
| Append p99, ms | 889; 6,291; 877 | 750; 520; 1,106 |
| Lag p99, ms | 1,458; 7,766; 1,311 | 1,327; 831; 2,007 |
| Retried records | 0; 1,801; 0 | 0; 0; 0 |
| The storm, s | 5.5; 6.8; 6.5 | 5.1; 3.3; 2.8 |
| The longest pause, ms | 132; 280; 224 | 420; 285; 906 |
| Waiting for the host | 0; 0; 0 | 0; 0; 42 |

Only the newer build's second run passed every gate. **Its rate is about half the older one's,** probably because background work has less weight. Each of its runs had one full collection.
In the older build's second run, appends stalled for 8 s from second 3, and a keeper was judged unfit. We did not find why.

## The other benchmarks

Each turn ran [`bench appends`](../docs/benchmarks.md#small-appends), then `bench wide --scale 0.5 --shapes usual --steps append,read,filtered,replay,backup` on 16 cores, and then the build's own `bench peer --only shredlog --targets T1 --events 6000000`.
No turn waited over 2 core-seconds for the host. There was no time for the other shapes, or for the peer itself.

| | `c7a70b01`, s | `bfdfedba4`, s | `c7a70b01`, CPU-s | `bfdfedba4`, CPU-s |
|---|---|---|---|---|
| Append | 1.05; 1.10; 1.15 | 1.11; 1.09; 1.08 | 9.8; 10.2; 10.6 | 10.3; 10.5; 9.8 |
| Read | 0.32; 0.38; 0.37 | 0.37; 0.34; 0.36 | 2.9; 3.3; 3.1 | 3.1; 2.9; 3.0 |
| Filtered read | 0.21; 0.29; 0.36 | 0.24; 0.27; 0.26 | 1.5; 1.8; 1.9 | 1.7; 2.0; 1.8 |
| Replay | 1.46; 1.36; 1.55 | 1.71; 1.70; 1.32 | 7.8; 9.2; 9.0 | 9.1; 10.1; 7.6 |
| **Backup** | 2.42; 2.32; 2.53 | **2.17; 2.11; 2.25** | 5.6; 5.4; 5.9 | **4.4; 4.5; 4.7** |
| **T1, with its CPU for each million** | 6.5; 6.2; 6.4 | **6.7; 6.7; 7.1** | 11.8; 11.5; 11.9 | **12.7; 11.9; 13.3** |

A backup takes 0.80 of the CPU. **A migration with no other load takes 1.08 of the CPU and 1.05 of the time,** so some of the main job's lost rate has nothing to do with the live load.
Small appends take about 1.04 of the CPU, at the same latency. So what 0.6.0 lost there and in live reads has not been regained.
