# The main job, merge by merge, after 0.5.0

## The problem

The aim was twice the score of `4eb5f2e4`. Changes to appends, fetches and the backfill had each gained alone before, and nothing together. So the merged builds were compared as they came, by [what binds them](what-binds-a-run.md).

Unless it says otherwise, each table is `bench main-job --size machine --events 6000000`, with three runs of each build in turn under the newer one's checker. Each had its own idle 32-core AMD EPYC virtual machine, so **compare only within a table**.
*Waiting for the host* is in core-seconds, and over 30 means a busy host. In every run that finished, every answer was right and no append was retried. The sections are in the order of the runs.

## The result

**At the headline size the score is 1.4 times what it was, and 1.6 on a busier host. All six runs passed every gate. The aim of twice is missed.** An event costs 0.68 of the cores' time that it did, and 0.57 of the disk's bytes.
The disk still binds. These machines' disks take only 350 to 500 MB/s of fresh blocks for half of a run, and live events need 170 of that. With no disk, the rate is 19,000 to 29,000. [The last comparisons](#the-headline-size) have the figures.

## No throttle, a direct journal, tallies and cohorts

| | `4eb5f2e4` | `b9d17f92` |
|---|---|---|
| Events a second for each core | unfinished; 9,784; 6,248 | 4,912; 8,891; 8,501 |
| Append p50, ms | 83; 107 | 360; 222; 106 |
| Append p99, ms | 639; 762 | 1,229; 840; 995 |
| Lag p99, ms | 1,020; 1,065 | 1,679; 1,237; 1,376 |
| The live load writes, MB/s | 749; 746 | 300; 422; 418 |
| What binds | waiting; disk | disk; disk; cpu |
| Waiting for the host | 1,928; 0; 3 | 214; 1; 19 |

**All missed the gate on lag, and appends were worse.** With no throttle they queued behind history on a full disk. The unfinished run's clock stopped at 124 s, after many retries, and its checks were cut short.
A machine's first run had now been bad three times, probably because its memory was untouched. The later machines touched theirs first.

## Key tables, cheaper events and shorter rounds

| | `4eb5f2e4` | `87f38de2` |
|---|---|---|
| Events a second for each core | 9,543; 7,687; **9,670** | 8,809; 7,231; **10,355** |
| Append p50, ms | 128; 123; 103 | 212; 238; 125 |
| Append p99, ms | 627; 705; 664 | 881; 848; 623 |
| Lag p99, ms | 1,073; 1,024; 954 | 1,253; 1,229; 922 |
| The storm, s | 5.7; 4.0; 5.6 | 3.1; 3.5; 2.9 |
| What binds | waiting; disk; waiting | disk; disk; disk |
| Waiting for the host | 47; 1; 1 | 22; 17; 3 |
| `bench appends`, Java: p50, ms | 30; 30; 29 | 11; 12; 11 |
| Its p99, ms | 49; 47; 46 | 21; 24; 21 |
| Its CPU-µs an event | 110; 110; 107 | 167; 168; 163 |

Only the runs in bold passed the gate on lag. The timelines showed that the disk has two modes. In the fast one it wrote 750 to 850 MB/s, and append p99 was under 200 ms. In the slow one it was always busy at 330 to 450.

## Pacing by the disk, and one write of each live event

`ae2f9e7a` paces history by the journal's syncs, and pins each log node. The trial beside it, which is `37a28500` on an older base, also skips the journal while the disk binds.

| | `ae2f9e7a` | the trial |
|---|---|---|
| Events a second for each core | **6,510; 8,136; 9,265** | **9,007**; 9,981; **7,557** |
| Append p50, ms | 80; 58; 42 | 60; 60; 82 |
| Append p99, ms | 498; 631; 406 | 512; 733; 440 |
| Lag p99, ms | 774; 946; 680 | 827; 1,020; 700 |
| What binds | disk; disk; waiting | disk; disk; disk |
| Waiting for the host | 77; 4; 1 | 29; 4; 1 |
| In slow seconds: all writes, MB/s | 400 to 480 | 265 to 365 |
| Of which history | 20 to 90 | 10 to 100 |

**Pacing passed every gate three times. Skipping the journal freed nothing for history.**

## What the slow mode is

| guess | test | verdict |
|---|---|---|
| A cap on bytes | On another such machine, direct writes of new blocks held 900 MB/s for 42 s, with or without a synced ring of 210 beside them. A ring alone did 1,400 to 3,000. | No fixed cap |
| The journal's second write | The trial above | We concluded that writing over the same blocks is nearly free. [A later trial](#one-write-again-with-history-held-back-less) says otherwise. |
| Our reads or discards | Both modes had about 40 tiny discards a second, and mostly under 100 reads. | No |
| Busy cores starve the host's disk thread | Right after each run, `dd` wrote 1.1 to 1.6 GB/s with all 32 cores spinning. | Unlikely |
| The host holds back newly dirtied pages while it writes its cache out | Spells last 12 to 30 s, and limit only new blocks. | It fits, but we can't see the host, and the first test met no spell. |

In fast seconds history is written at 340 to 470 MB/s, which is 20,000 to 27,000 events a second for each core. So on these machines a score mostly measures the share of slow seconds.

### A model that meets the spells

A plain program shows them, with no Shredlog. It wrote random bytes for 60 s in each row, on one more such machine, with three threads for each kind of file. Cells are MB/s.

| asked for | seconds in spells | new blocks in a spell | the ring in a spell |
|---|---|---|---|
| 600 direct, in writes of 1 MiB | Unclear | 530 to 590 | |
| That, and a ring of 210 in synced writes of 128 KiB | 27 | 475 to 545 | 30 |
| 390 direct, and 210 appended to 144 files with a sync for each 1.3 MB | 33 | 325 to 530 | |
| Both of those, and the ring | 33 | 445 to 500 | 18 |
| The same, with 26 cores spinning | 33 | 325 to 415 | 15 |
| The same, after touching 104 GB of memory, with no spinning | 36 | 435 to 490 | 18 |

So the spells are the disk's own, and begin after about 12 s of such writing. In one, a small synced write takes about 20 ms behind six large ones, but **new blocks still go at 400 to 500 MB/s,** where our runs got 270.
`DiskPace` falls while the journal's syncs take over 15 ms, so it may go to its floor when the disk has 200 MB/s to spare. The model starves its ring, so it can't say whether the ring is free.

That leaves a second reading of our own runs: a spell caps *all* writes at about 450 MB/s, and the trial gained nothing only because `DiskPace` held history back.

### One write again, with history held back less

`72f85d78` is the same trial, but history's rate falls only when syncs take four times as long, which is 60 ms here.

| | `5acf0bdd` | `72f85d78` |
|---|---|---|
| Events a second for each core | **6,489; 10,309; 6,847** | 9,685; **10,247; 9,363** |
| Append p50, ms | 85; 45; 63 | 95; 97; 94 |
| Append p99, ms | 541; 664; 485 | 668; 514; 426 |
| Lag p99, ms | 827; 958; 766 | 1,040; 778; 643 |
| Seconds with the disk over 90% busy | 24; 3; 21 | 12; 12; 15 |
| In those: all writes, MB/s | 400 to 475 | 315 to 505 |
| Of which history | 29 to 82 | 68 to 224 |
| Waiting for the host | 16; 2; 1 | 3; 2; 2 |

**In a spell, history got two to three times as much.** So the second reading looks right, and the table above was wrong to clear the journal's second write. The looser pace was not tried alone, so the gain isn't split between the two changes.
The score's median is 1.41 times as high, but lies inside the other's range, since one run met almost no spell. One run missed the gate on lag, and the median append is slower.

It had met no fault test, so `b88faa79` reverts it. [Splitting the two changes](sharing-a-slow-disk.md) later showed that this reading was wrong too: the gain was the pace's.

## With the data in memory

This is a diagnosis with `--in-memory`, and has no score. No other gate was missed.

| | `4eb5f2e4` | `a7481724` |
|---|---|---|
| Events a second for each core | 10,415; 10,430; 10,640 | 11,424; 12,958; 13,438 |
| Append p50, ms | 110; 87; 61 | 32; 27; 28 |
| Append p99, ms | 397; 352; 287 | 295; 260; 307 |
| Lag p99, ms | 696; 619; 545 | 561; 516; 627 |
| The storm, s | 6.1; 5.2; 4.5 | 2.9; 2.9; 3.3 |
| Cutovers, s | 6.8; 7.5; 5.7 | 5.0; 4.3; 4.2 |
| The warm live load's cores | 9.5; 9.5; 9.4 | 8.7; 8.4; 7.8 |
| Waiting for the host | 56; 44; 8 | 103; 11; 8 |

| core-µs an event, in the third runs | `4eb5f2e4` | `a7481724` | roofline |
|---|---|---|---|
| Sealing, auditing and the replay | 23.0 | 19.8 | 3.5 |
| Shipping, and the threads that write files | 6.4 | 6.5 | 0.5 |
| Appends; fetches; keepers | 19.6; 14.1; 7.1 | 15.7; 8.5; 5.3 | 12.6 in the newer run |
| Compiling | 8.1 | 8.5 | |
| Control, collecting and the rest | 5.6 | 4.6 | |
| **All** | **83.9** | **69.0** | **16.6** |

## The headline size, on a busy host

`--events 12000000`, on disk. **The host was busy in every run, more so in the old build's, and all missed the gate on lag.** So none has a score.

| | `4eb5f2e4` | `7d54a67f` |
|---|---|---|
| Events a second for each core | unfinished; 6,567; 7,185 | 8,993; 8,304; 9,043 |
| Append p50, ms | 202; 227 | 239; 90; 184 |
| Append p99, ms | 905; 905 | 1,065; 1,737; 1,098 |
| Lag p99, ms | 1,343; 1,262 | 1,450; 2,556; 1,483 |
| The storm, s | 10.7; 9.0 | 5.5; 3.6; 7.9 |
| Core-µs an event | 101; 90 | 73; 79; 73 |
| Disk bytes an event | 5,698; 5,242 | 3,243; 3,802; 3,254 |
| Waiting for the host | 3,310; 692; 367 | 268; 186; 178 |

The disk bound all five. The unfinished run's clock stopped at 311 s, and its checks were cut short. **The new build's tail is worse,** and is at its worst in the backfill's first six seconds, when it starts at full speed with cold code.

## On two cores

`--size small`, one run of each at the same time, each on two virtual cores of its own, while two fault tests shared the disk. Both missed only the gate on lag. **The tail is worse here too.**

| | 0.5.0 | `5acf0bdd` |
|---|---|---|
| Events a second for each core | 3,892 | 4,297 |
| Append p50; p99, ms | 241; 2,441 | 261; 4,325 |
| Lag p99, ms | 3,703 | 5,833 |
| The storm, s | 11.6 | 10.9 |

## Sharing the disk

With [the journal's entries in one write](sharing-a-slow-disk.md#the-gain), `27484d07` scored 10,930; 11,432; 12,066 in turn with the trial's 9,180; 7,004; 8,174. The first run of each missed the gate on lag.

The runs below had no other build beside them, and each row had its own machine. All but the first row's changed the disk's settings every few seconds. Bold runs passed every gate.

| what had come | events | events a second for each core | lag p99, ms | core-µs an event | waiting for the host |
|---|---|---|---|---|---|
| `27484d07`, with its disk traced | 9M | 11,833; **12,112; 9,889** | 4,227; 979; 995 | 65; 63; 69 | 923; 3; 1 |
| [Live events in blocks](live-blocks.md) | 12M | unfinished; 6,914; 11,854 | 4,227; 1,221 | 95; 62 | 2,871; 713; 132 |
| [The slow beat](a-slow-beat.md) | 10M | **13,360**; 11,791; 11,621 | 991; 2,073; 1,016 | 57; 63; 59 | 89; 184; 18 |
| A short queue at the disk, and cheaper cutovers | 10M | **16,294; 11,352; 10,743** | 766; 803; 733 | 49; 60; 62 | 11; 8; 3 |
| A core for each idle thread, and no beat while syncs are slow | 12M | unfinished; 12,388; 14,276 | 1,098; 1,393 | 56; 51 | 671; 81; 44 |

The disk bound all that finished, but for two of the fourth row that read `waiting`. Our own time limits cut the unfinished ones short: the first had retried appends, and their clocks had stopped at 186 and 52 s.
The run of 16,294 had 11 s of spells, and the two beside it had 29 and 31.

## The headline size

`--events 12000000`, on disk, in turn. Bold runs passed every gate, and the others missed only that on lag.

| | `4eb5f2e4` | `f98bb41a` |
|---|---|---|
| Events a second for each core | 10,333; **10,772**; 8,950 | **14,466; 14,432; 14,676** |
| Append p50, ms | 171; 173; 198 | 147; 139; 151 |
| Append p99, ms | 799; 692; 905 | 647; 606; 541 |
| Lag p99, ms | 1,147; 967; 1,262 | 954; 922; 844 |
| The storm, s | 6.5; 7.0; 10.3 | 3.5; 4.4; 4.7 |
| The backfill, s | 56.9; 59.5; 63.7 | 41.4; 45.2; 42.6 |
| Cutovers, s | 9.1; 5.7; 10.1 | 5.3; 3.3; 3.7 |
| Retirement, s | 6.6; 4.5; 9.9 | 5.2; 3.5; 4.8 |
| Seconds with the disk over 90% busy | 24; 36; 36 | 32; 32; 24 |
| In those: history, MB/s | 88; 168; 105 | 220; 190; 195 |
| Disk bytes an event: history | 1,028; 1,041; 1,032 | 1,040; 1,042; 1,035 |
| Live events and keys | 3,202; 3,063; 3,560 | 1,386; 1,370; 1,343 |
| Read | 106; 82; 102 | 380; 664; 383 |
| What binds | disk; disk; disk | disk; disk; disk |
| Waiting for the host | 28; 2; 29 | 1; 1; 9 |

| core-µs an event | `4eb5f2e4` | `f98bb41a` | roofline |
|---|---|---|---|
| Sealing, auditing and the replay | 20.5; 18.8; 21.8 | 14.8; 15.2; 16.2 | 3.5 |
| Shipping, and the threads that write files | 7.0; 6.4; 7.9 | 5.4; 5.4; 5.9 | 0.5 |
| Appends | 15.0; 13.8; 17.4 | 9.3; 9.4; 10.0 | 11.7 for these three, in the newer runs |
| Fetches | 14.0; 12.8; 16.7 | 6.9; 6.9; 7.4 | |
| Keepers | 5.8; 5.3; 6.5 | 3.9; 3.9; 4.3 | |
| Compiling | 4.9; 4.4; 5.2 | 4.2; 4.3; 4.6 | |
| Control, collecting and the rest | 5.0; 4.4; 5.7 | 3.7; 3.8; 3.6 | |
| **All** | **72.2; 66.0; 81.2** | **48.2; 48.9; 52.0** | **15.7** |

The live load's part of that falls with a run's length too. Against the old build's one run that passed, the gain is 1.34 times.

### Again, on a busier host

`b84a0efc` also has the changes to [a backfill's first seconds](what-a-short-run-wastes.md). The host was busier in the old build's runs, so **the ratio of 1.6 flatters the new one,** whose own score did not move.

| | `4eb5f2e4` | `b84a0efc` |
|---|---|---|
| Events a second for each core | 8,867; 8,560; 9,152 | **14,613; 13,150; 14,228** |
| Append p50, ms | 184; 166; 199 | 144; 143; 155 |
| Append p99, ms | 1,253; 807; 836 | 549; 537; 573 |
| Lag p99, ms | 1,597; 1,139; 1,155 | 848; 827; 836 |
| In the worst of the first nine seconds | 1,343; 913; 1,368 | 1,044; 893; 1,040 |
| The longest pause in those, ms | 65; 66; 56 | 174; 164; 162 |
| The storm, s | 8.3; 7.4; 7.7 | 5.1; 4.3; 4.6 |
| The backfill, s | 74.6; 75.1; 67.1 | 43.1; 44.2; 45.3 |
| Cutovers, s | 5.9; 7.1; 7.2 | 3.7; 5.4; 3.7 |
| Retirement, s | 4.1; 5.4; 7.6 | 4.4; 7.4; 3.8 |
| Core-µs an event | 79.5; 81.6; 76.0 | 51.0; 54.8; 49.1 |
| Disk bytes an event | 4,785; 5,021; 4,399 | 2,409; 2,587; 2,437 |
| What binds | disk; disk; disk | disk; disk; disk |
| Waiting for the host | 166; 141; 61 | 33; 16; 19 |

**Each of the new build's runs had two pauses of 127 to 174 ms in seconds 2 to 5, and the old build's had none.** Their kind was not recorded, but a smaller run had [full collections](read-backs-and-full-collections.md#the-pauses) of that length.

### With no disk

This is `f98bb41a` alone, with `--in-memory` and 12 million events, on one more machine. It is a diagnosis, and has no score. No other gate was missed.

| | |
|---|---|
| Events a second for each core | 24,490; 19,277; 28,809 |
| Append p50, ms | 102; 111; 97 |
| Append p99, ms | 387; 403; 369 |
| Lag p99, ms | 676; 692; 631 |
| Core-µs an event | 38.3; 48.5; 32.6 |
| What binds | cpu; cpu; cpu |
| Waiting for the host | 4; 40; 1 |

So the disk now costs about two fifths of the rate. The old build was not run beside it.

## What stands in the way

1. **The disk,** on these machines. A quarter of the cores are idle over a backfill. Outside the spells history is written at 450 to 800 MB/s, and in them at 200.
2. **The gate on lag has little to spare.** The worst seconds are the backfill's first five, at 0.9 to 1.4 s, and a storm that meets a spell. Appends' p50 and p99 are far from the aims of 30 and 200 ms.
3. **History is read back from the disk,** at four to six times the old build's bytes. [Curing that](read-backs-and-full-collections.md) gained nothing in the score.
4. **The background threads,** at four times the roofline for each event. They also serve the replay and audit live events.
5. **A sixth of the clock seals nothing.** It goes on cutovers, and on discarding the old stream.
