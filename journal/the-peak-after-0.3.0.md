# The peak, against 0.3.0

`bench main-job --size machine --events 8000000`, on an otherwise idle 32-core AMD EPYC virtual machine. The builds took turns under one checker, through `--package`. Each cell has three runs in order, and every answer was right in all of them.

| | 0.3.0 | `20429f38` | the same, with ranked threads |
|---|---|---|---|
| Events a second for each core | 7,898; 9,484; 10,924 | 8,494; 11,497; 9,334 | 7,190; 9,143; 7,068 |
| Append p50, ms | 126; 134; 134 | 130; 111; 76 | 99; 65; 152 |
| Append p99, ms | 1,008; 770; 909 | 692; 700; 395 | 786; 371; 893 |
| Lag p99, ms (the gate is 1,000) | 1,720; 1,556; 1,663 | 1,024; 1,122; 750 | 1,139; 803; 1,278 |
| The live load's cores, afterwards | 9.8; 9.7; 10.0 | 9.6; 9.6; 8.9 | 8.9; 10.1; 9.0 |
| Cores busy, of 16 | 13.8; 13.7; 13.7 | 12.3; 13.6; 13.5 | 12.2; 14.2; 11.8 |
| Cutover and retirement, s | 11.7; 13.0; 13.1 | 9.7; 9.5; 10.9 | 9.7; 11.8; 9.0 |
| The storm, s | 6.2; 4.5; 4.9 | 6.1; 7.8; 6.2 | 5.8; 6.4; 7.2 |

On another such machine, 0.3.0 scored 6,059, 10,489 and 7,236, and `8bec771f` 8,009, 11,314 and 7,816. Their p99s were 1,286, 893 and 1,147 ms against 827, 643 and 807, and all six missed the lag gate.

**The tails are shorter in all six pairs, but no gain in the rate is shown,** and only one run of six with default settings passed every gate. The builds differ by [cheaper records of keys](recording-new-keys.md), [paced deletions](leaving-room-for-appends.md), [compiled sealing](compiled-sealing.md) and cheaper fetches. None was timed alone at this size.

**What we had wrong.**

- We expected the savings seen at 10,000 to 20,000 appends a second to show here. The live load fell by only 1 to 11%. They are savings for each request, and the peak's requests are large.
- We expected ranked threads to give the backfill the idle cores. They lowered the rate in three runs of three, so they stay off.

**What is left,** by these figures alone, since no profile was taken. The live load has over half of the cores. Two to four stand idle, the most in the slowest runs, which points at the throttle. A fifth of the clock seals nothing.

## After a profile

A profile of `ab0c7c1e` through a 31 s backfill gave the migration's threads 4.3 cores, serving 1.7, appends 2.6, compilers 1.1, and the rest of the keepers 0.6.
[A cheaper backfill](a-cheaper-backfill.md) and cheaper pages at the tail followed. The operator's HTTP client now uses fewer threads, for both builds, which did not shorten the cutovers.

The last row is how long the machine's cores waited for their host. It explains much of the spread.

| | 0.3.0 | `3309d707` | 0.3.0, on another machine | `a4985a67` |
|---|---|---|---|---|
| Events a second for each core | 7,361; 11,168; 7,627 | 10,958; 12,809; 10,586 | 9,934; 11,070; 5,786 | 13,090; 10,343; 10,109 |
| Append p50, ms | 134; 138; 167 | 117; 137; 162 | 125; 102; 199 | 122; 131; 143 |
| Append p99, ms | 1,917; 672; 1,065 | 688; 479; 991 | 836; 1,008; 1,245 | 475; 619; 465 |
| Lag p99, ms | 3,195; 1,401; 1,704 | 1,024; 758; 1,483 | 1,294; 1,647; 2,228 | 737; 1,081; 799 |
| The live load's cores, afterwards | 9.8; 8.9; 10.0 | 9.2; 7.6; 8.3 | 9.9; 10.0; 10.0 | 8.1; 8.4; 8.7 |
| Cutovers, s | 11.8; 6.7; 8.0 | 6.4; 6.1; 14.4 | 5.5; 5.2; 13.7 | 6.4; 6.4; 12.3 |
| The storm, s | 5.9; 5.3; 5.5 | 7.0; 7.0; 7.2 | 4.9; 3.9; 5.4 | 5.6; 6.1; 6.6 |
| Waiting for the host, core-seconds | 103; 26; 108 | 25; 17; 10 | 73; 2; 205 | 9; 57; 72 |

One more comparison was lost: its host took over a fifth of the cores' time, and the first run did not end in 400 s.

**The quietest runs differ by 15 and 18%, far from twice, and the ranges overlap.** The storm is slower than 0.3.0's in all six pairs, which we [traced later](two-regressions-since-0.3.0.md#the-storm).

**What binds now.**

- The live load still has half of the cores, and three quarters of that is appends and keepers.
- Cutovers and retirement take over a quarter of the clock. A cutover is one commit of the controller: 3 ms at best, but 13 to 19 under load at half size. It shares the Raft loop and the journal's syncs with appends.
- On some machines the disk binds. In four runs of six on one, only 7 to 10 cores were busy for 20 s or more. See [a disk that slows](a-disk-that-slows.md).

## `small`

The same method, with everything on two cores.

| | 0.3.0 | `ab0c7c1e` |
|---|---|---|
| Events a second for each core | 4,335; 4,329; 4,624 | 4,350; 4,588; 4,020 |
| Append p50, ms | 79; 73; 73 | 89; 83; 101 |
| Append p99, ms | 1,012; 1,417; 1,028 | 1,565; 856; 1,516 |
| Appends sent again (the gate is 0) | 0; 0; 0 | 330; 1,007; 396 |
| Lag p99, ms | 1,589; 2,179; 1,843 | 2,507; 1,442; 2,425 |
| The storm, s | 4.9; 5.1; 6.5 | 7.4; 7.7; 6.2 |
| The live load's cores | 1.41; 1.34; 1.45 | 1.47; 1.45; 1.51 |

That build gained nothing here, and its retries were a regression (`haste-2`).

With that fixed, and [a cheaper backfill](a-cheaper-backfill.md), on another such machine:

| | 0.3.0 | `abd77f0e` |
|---|---|---|
| Events a second for each core | 4,285; 4,554; 4,891 | 4,866; 4,901; 5,660 |
| Append p50, ms | 70; 68; 67 | 80; 81; 76 |
| Append p99, ms | 1,352; 754; 651 | 508; 934; 502 |
| Appends sent again | 0; 0; 0 | 0; 0; 0 |
| Lag p99, ms | 2,146; 1,188; 1,020 | 823; 1,434; 750 |
| The storm, s | 8.3; 5.9; 7.5 | 5.9; 6.1; 5.3 |

Two runs of three passed every gate. The live load still takes three quarters of the two cores.

## Before 0.4.0

[The manual](../docs/benchmarks.md#the-main-job) has the runs of `f7032a39`. At `machine` its median was 1.02 of 0.3.0's, and no run passed the lag gate.
An hour earlier, on another machine, [a build with the same backfill](two-regressions-since-0.3.0.md) scored 11,685, 10,144 and 11,294 against 9,256, 6,463 and 6,994, which is 1.6 times, and passed twice.

The live load took the same cores in both, but the median append took 182 to 240 ms against 97 to 148. That fits a slower disk holding the throttle down, as seen above. We took no profile there, so it is a guess.
On [the rack](the-rack-before-0.4.0.md), `f7032a39` was ahead of 0.3.0 in all three pairs.
