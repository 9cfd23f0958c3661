# The rack and its faults, shortly before release 0.2.0

These were the manual's figures then. [The rack](the-rack.md) and [faults at peak load](faults-at-peak-load.md) say how we reached them.

## The rack

`--size rack` migrates 100 million events about 15 million people, under 54,000 appends a second, 300 consumers and a storm of 70,000 erasures.
[Twelve six-core servers](../testing/benchmark/rack/inventory.yaml) each hold a log node and key shards. Four also hold a keeper, and four the controller. The two builds took turns on the same machines.

| | 0.1.0 | `2a396445` |
|---|---|---|
| **Events a second for each server core** | 8,096; 8,589 | **18,872; 19,431; 20,675** |
| Backfill and audit, seconds | 144; 139 | 64; 62; 58 |
| Cutover and retirement, seconds | 27; 23 | 10; 9; 10 |
| Server CPU-seconds a million | 50; 47 | 27; 27; 26 |
| Append p50, ms | 28; 30 | 62; 64; 63 |
| Append p99, ms | 155; 165 | 274; 252; 289 |
| Tail lag p99, ms | 500; 475 | 594; 590; 651 |
| The storm, seconds | 2.2; 2.4 | 3.2; 3.1; 3.0 |
| Peak disk, GB | 227; 227 | 193; 194; 193 |

**The aim of 27,000 is missed, and appends during the migration take about twice as long as 0.1.0's.** [The journal](the-rack.md) says where the time goes.

`2a396445` passed every gate in each run. 0.1.0 missed only `exact_bytes`, because it gives an erased header as `null` and the checker expects it to be empty. It once scored 11,290 on twelve other machines.

## Faults

This is one run at `01783b4e`, with the rack's live load and a slow backfill. Clients had [a cluster's own time limits](../docs/clients.md#leaving-and-failing-over). Each fault lasted 15 s unless another time is given, and hit a whole machine.
No rule was broken in 961 million deliveries.

Each cell is one second's append p99 / tail lag p99 / erasure time, in ms. T12 is met if, from 5 s on, the median and the worst second's p99 and lag are at most twice the healthy ones.

| fault | on | worst of the first 5 s | median from then on | worst of the 25 s after it | T12 |
|---|---|---|---|---|---|
| None | | | 70 / 492 / 51 | 174 / 674 / 58 | |
| 150 ms of delay | Log node | 1,171 / 5,669 / 346 | 162 / 6,717 / 253 | 338 / 5,112 / 102 | **Missed** |
| | Key shard | 1,237 / 2,523 / 344 | 72 / 449 / 272 | 135 / 745 / 59 | Met |
| | Keepers' leader | 1,073 / 3,424 / 2,056 | 73 / 520 / 631 | 127 / 659 / 67 | Met |
| | Controller's leader | 926 / 4,014 / 356 | 97 / 502 / 266 | 144 / 631 / 62 | Met |
| 60 disk operations a second | Log node | 532 / 2,949 / 52 | 61 / 473 / 47 | 999 / 1,679 / 60 | Met |
| | Key shard | 1,212 / 1,720 / 45 | 97 / 498 / 46 | 145 / 791 / 51 | Met |
| | Keepers' leader | 569 / 999 / 631 | 66 / 469 / 56 | 171 / 594 / 53 | Met |
| | Controller's leader | 297 / 827 / 56 | 63 / 440 / 46 | 200 / 664 / 54 | Met |
| 5% loss | Log node | 260 / 758 / 92 | 58 / 455 / 55 | 958 / 1,475 / 65 | Met |
| | Key shard | 631 / 1,090 / 59 | 95 / 479 / 51 | 995 / 2,130 / 61 | Met |
| | Keepers' leader | 905 / 1,221 / 315 | 101 / 487 / 71 | 408 / 942 / 63 | Met |
| | Controller's leader | 238 / 754 / 66 | 59 / 461 / 58 | 154 / 692 / 74 | Met |
| Cut from the keepers | Log node | 3,621 / 4,588 / 5,145 | 86 / 457 / 49 | 225 / 729 / 55 | Met |
| | Key shard | 3,473 / 4,456 / 5,079 | 67 / 432 / 51 | 178 / 758 / 56 | Met |
| | Keepers' leader | 3,441 / 4,522 / 6,390 | 71 / 541 / 48 | 195 / 754 / 55 | Met |
| | Controller's leader | 3,293 / 4,719 / 4,948 | 73 / 492 / 45 | 791 / 1,950 / 60 | **Missed** in one second |
| Power cut, for 12 s | One machine | 3,506 / 4,915 / 5,177 | 68 / 484 / 52 | 639 / 1,303 / 61 | Met |
| Zone cut, for 30 s | Three machines | 5,702 / 10,093 / 5,374 | 66 / 443 / 60 | 528 / 1,057 / 155 | Met |

Slow machines were found in 2.3 to 3.1 s. During the first miss, a second machine was losing a fifth of its CPU to its host. A node that was cut from the keepers also lost the log nodes beside them.
The worst second after a fault is usually when leaders move back.

Another run (`a52d71f8`) cut power to one server, to seven and three times to all, on disks that drop every unsynced write. Nothing acknowledged was lost.
**That run missed a gate:** twice, just after all had restarted, a consumer was told that its password was wrong, which a client takes as final. [The cause is unknown](bugs/cluster/access-11-unexplained-logins.md), and it has not been seen since. The run has not been repeated.

After a kill of one server, appends waited up to 1.8 s, which meets T5, and a killed keeper caused no gap. After a silent one they wait for the client's 3 s limit, which misses it.
After a restart of every log node, with events about 45 million people, appends waited up to 11 s, and the p99 was under 100 ms again after 20 s. That misses T7.
