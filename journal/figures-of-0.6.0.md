# The figures of 0.6.0

[The manual](../docs/benchmarks.md) has the commands. This page has what the runs showed, and the runs that failed.

Each comparison had its own otherwise idle 32-core AMD EPYC virtual machine, which touched most of its memory first. The builds ran three times each, in turn, the older first. No run was repeated or left out. **Compare only within a table.**
*Waiting for the host* is in core-seconds over a whole turn, and over 30 means a busy host.

## The main job

`--size machine --events 12000000`. Bold runs passed every gate, and the others missed only that on lag.

| | `4eb5f2e4` | `c0311228` |
|---|---|---|
| Events a second for each core | 9,451; 11,079; 9,683 | **14,447; 13,583**; 12,841 |
| Seed | 1616408155; 229801893; 508995572 | 968802809; 705869688; 546303186 |
| The backfill, s | 63.2; 56.4; 66.7 | 40.5; 44.6; 49.0 |
| Cutovers, s | 10.0; 6.0; 5.6 | 5.4; 4.3; 4.2 |
| Retirement, s | 6.1; 5.3; 5.1 | 6.0; 6.3; 5.2 |
| Seconds with the disk over 90% busy | 28; 29; 31 | 33; 36; 29 |
| In those: history, MB/s | 87; 163; 117 | 248; 204; 202 |
| Disk bytes an event: written | 4,328; 4,019; 4,492 | 2,434; 2,512; 2,562 |
| Read | 108; 87; 92 | 552; 418; 423 |
| The longest pause, ms | 219; 176; 190 | 173; 178; 174 |
| Waiting for the host | 51; 2; 15 | 2; 1; 5 |

| core-µs an event | `4eb5f2e4` | `c0311228` |
|---|---|---|
| Sealing, auditing and the replay | 21.1; 19.7; 21.2 | 14.5; 15.6; 17.8 |
| Shipping, and the threads that write files | 7.4; 6.7; 7.3 | 5.6; 5.4; 6.8 |
| Appends | 16.2; 13.8; 16.0 | 9.6; 9.8; 12.7 |
| Fetches | 15.4; 12.6; 14.5 | 7.1; 7.3; 9.2 |
| Keepers | 6.2; 5.1; 5.8 | 4.0; 4.1; 5.3 |
| Compiling | 4.8; 4.4; 4.9 | 4.4; 4.4; 5.6 |
| **All, with the rest** | **76.6; 66.9; 74.7** | **48.8; 50.4; 61.8** |

The ratio of medians is 1.40, [as before](the-main-job-after-0.5.0.md#the-headline-size). In the newer build's third run every stage cost about a quarter more, and we don't know why. Its worst lag was in seconds 29 to 31.

**The gate on lag is not safely met.** On another machine `26c09db8`, a slightly earlier build, [scored 15,633 to 16,470](read-backs-and-full-collections.md) and missed the gate in two runs of three. So three of those six runs passed.
Each of `c0311228`'s runs had a pause of over 160 ms in second 4.

## Two cores, and small appends

Each turn ran `--size small` and then `bench appends`, so they share their waits for the host.

| | `4eb5f2e4` | `c0311228` |
|---|---|---|
| Events a second for each core | 5,572; unfinished; 4,359 | unfinished; 6,139; 5,690 |
| Append p99 in the first 10 s, ms | 872; 901 | 1,524; 2,327 |
| In the worst later 10 s | 823; 1,044 | 424; 524 |
| Core-µs an event | 144; 183 | 131; 141 |
| Disk bytes an event | 4,287; 5,111 | 2,128; 2,213 |
| Waiting for the host | 32; 171; 2 | 599; 2; 6 |

The cores bound all four that finished. **The newer build's tail is worse in the first ten seconds, and better after them.**

Our limit of 210 s was too short for a busy host. The newer build's unfinished run had stopped its clock at 126 s, and was in its checks. The older one's producers were retrying after a lost connection.
That newer turn also gave librdkafka a p99 of 2.3 s. The older build never met so busy a host, so we can't say whether it would have done better.

## The companion run

`--faults --size machine --events 2000000 --live-rate 30000` ran once on `c0311228`, with seed 1491443805, for 284 s. We lowered the live rate because we expected minutes of 150,000 a second to fill the disk.
All 19 gates passed, with 152,081,617 records checked and 32,262 people erased. The planted mismatch was reported in 3.3 s.

| fault | times | slowest append, s |
|---|---|---|
| A leader is killed | 6 | 1.8 |
| A leader is frozen across an erasure | 1 | 6.3 |
| The registry is cut off for 20 s | 1 | 28.6 |
| An old backup is restored | 1 | 0.3 |

## The peer

[The final comparison](../docs/benchmarks.md#the-peer) ran the peer only in the newer build's turns, to save time. The waits for the host were 24, 3 and 0 for `4eb5f2e4`, and 35, 0 and 0 for `c0311228`.
By the medians, a migration takes 0.79 of the older build's CPU and 0.84 of its time. The highest rate of appends is 1.12 times as high, but the ranges overlap, and below it was lower. So no change in it is shown.

An earlier comparison ran Shredlog's side alone, with `--only shredlog --events 4000000`. Each turn's wait includes a run of `bench wide`.

| | `4eb5f2e4` | `0a5b9560` |
|---|---|---|
| T1: CPU-seconds a million | 15.9; 15.3; 15.4 | 16.5; 14.6; 14.1 |
| T1: seconds | 5.3; 5.3; 5.4 | 6.8; 5.2; 5.1 |
| T2: p99, ms | 242; 228; 280 | 196; 116; 168 |
| T3: million appends a second | 1.35; 1.40; 1.39 | 1.03; 1.20; 1.44 |
| T4: CPU-seconds a million | 2.8; 2.3; 2.7 | 2.7; 2.6; 2.1 |
| Waiting for the host | 0; 8; 0 | 330; 1; 52 |

## Every feature

Each build ran its own `bench wide --scale 0.5` on 16 cores. **Our time limits spoiled most of this comparison.** A first try allowed 150 s, and gave no figures in six runs. The second allowed 235 s.
0.5.0's step for its deserializer, which 0.6.0 no longer has, took 121 to 142 s of that, so its runs ended in or just after the usual shape. Of `8df143df`'s runs, the second finished. The first was stopped in the last shape, and the third in the sixth.

| the usual shape | `4eb5f2e4`, s | `8df143df`, s | `4eb5f2e4`, CPU-s | `8df143df`, CPU-s |
|---|---|---|---|---|
| Append | 0.85; 1.00; 0.93 | 1.14; 0.91; 2.20 | 7.3; 9.2; 8.5 | 9.7; 8.1; 14.2 |
| Read | 0.27; 0.32; 0.30 | 0.46; 0.39; 0.69 | 2.2; 2.7; 2.7 | 3.4; 2.8; 4.7 |
| Filtered read | 0.14; 0.17; 0.17 | 0.23; 0.23; 0.36 | 1.3; 1.5; 1.5 | 1.5; 1.5; 2.3 |
| Replay | 1.3; 1.6; 1.6 | 1.9; 1.5; 3.2 | 9.7; 11.3; 11.4 | 12.2; 8.8; 17.6 |
| The reader library | 3.4; 3.6; 3.8 | 4.8; 3.4; 6.4 | 4.1; 4.3; 4.7 | 6.8; 4.5; 9.1 |
| Export | 1.0; 0.9; 0.9 | 1.2; 0.9; 1.7 | 6.6; 6.4; 5.8 | 5.5; 4.8; 7.7 |
| Backup | 2.8; 2.7; 2.6 | 3.5; 2.8; 4.7 | 4.2; 4.3; 4.2 | 7.9; 6.4; 10.0 |
| Restore | 11.1; 8.7; 8.9 | 11.5; 9.3; 16.3 | 44; 36; 36 | 42; 34; 58 |
| Restart | 13.0; 10.0; 15.5 | 10.9; 10.0; 16.0 | 87; 72; 105 | 76; 66; 104 |
| Erasing a list | 6.7; 5.0; 8.7 | 5.6; 4.4; 8.3 | 27; 21; 37 | 22; 18; 33 |
| Scrub | 9.9 | 8.3; 6.6; 11.0 | 44 | 39; 33; 47 |
| Migrate | 3.6 | 3.7; 2.8; 4.3 | 29 | 27; 21; 31 |
| Waiting for the host | 64; 0; 130 | 7; 0; 559 | | |

Only the second runs both had a quiet host. **Reads, filtered reads and a backup's CPU are worse in every run.** We guess that it is [the cost of live events in blocks](live-blocks.md#what-it-costs), and took no profile.

| a migration's seconds, on `8df143df` | |
|---|---|
| `tiny` | 2.5; 2.1; 3.6 |
| `huge` | 1.9; 1.7; 2.7 |
| `crowd` | 2.5; 1.8; 3.1 |
| `one_partition` | 2.4; 2.0; 3.3 |
| `thousand_partitions` | 9.2; 7.9 |
| `one_by_one` | 1.2; 1.3 |
| `five_people` | 2.0; 2.4 |
| `strangers` | 2.5; 2.6 |
| `avro` | 2.5; 2.5 |
| `protobuf` | unfinished; 2.2 |

## The manual's tables at the time

A star marks a busy host. These are `machine`, `small` and `bench appends`.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Events a second for each server core | 9,451\*; 11,079; 9,683 | **14,447; 13,583**; 12,841 |
| Seconds | 79; 68; 78 | 52; 55; 58 |
| Server CPU-seconds a million | 77; 67; 75 | 49; 50; 62 |
| Append p50, ms | 195; 165; 158 | 152; 161; 159 |
| Append p99, ms | 1,057; 1,090; 786 | 532; 514; 684 |
| Tail lag p99, ms | 1,524; 1,466; 1,098 | 819; 758; 1,065 |
| A storm of erasures, s | 8.7; 7.9; 7.8 | 4.3; 3.7; 5.8 |
| One erasure when idle, the slowest of five, ms | 37; 33; 30 | 31; 43; 31 |
| The live load alone: cores, once warm | 9.2; 8.6; 9.0 | 8.0; 7.6; 7.3 |
| Its writes, MB/s | 618; 654; 699 | 377; 349; 320 |
| Peak memory, GB | 10.8; 10.7; 10.8 | 11.7; 11.5; 11.7 |
| Peak disk, GB | 39; 37; 39 | 32; 32; 33 |

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Events a second for each core | 5,572\*; 4,359 | 6,139; 5,690 |
| Append p50, ms | 89; 87 | 103; 110 |
| Append p99, ms | 672; 705 | 1,188; 1,581 |
| Tail lag p99, ms | 1,012; 1,081 | 1,679; 2,408 |
| A storm of erasures, s | 7.6; 8.1 | 6.9; 7.9 |

| | server CPU-µs an event | p50, ms | p99, ms |
|---|---|---|---|
| Java, 0.5.0 | 123\*; 141\*; 115 | 34; 39; 32 | 69; 92; 54 |
| Java, 0.6.0 | 180\*; 163; 164 | 57; 11; 11 | 195; 18; 18 |
| librdkafka, 0.5.0 | 130\*; 148\*; 132 | 42; 45; 42 | 70; 79; 70 |
| librdkafka, 0.6.0 | 147\*; 177; 180 | 358; 15; 15 | 2,310; 25; 25 |
