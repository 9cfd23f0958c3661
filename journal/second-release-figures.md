# Release 0.2.0's figures on one machine

These are from 0.2.0, or a build shortly before it. Unless a figure says otherwise, it is from an otherwise idle 32-core AMD EPYC (Zen 3) virtual machine, without TLS.
The fixes of 0.3.0 then [made it slower](checks-before-0.3.0.md#what-the-fixes-cost). [The rack](the-rack-before-0.2.0.md) has its figures on real machines.

## One machine, with the rack's mix

These are three runs of each build in turn, of `./shredlog bench main-job --size machine --live-rate 12000 --storm 14000 --secure`. All passed every gate. **They show no gain in rate on one machine.**

| | 0.1.0 | `52cecf07` |
|---|---|---|
| Events a second for each server core | 22,705, 25,630, 25,414 | 24,405, 21,255, 30,283 |
| Server CPU-seconds a million | 35.1, 30.8, 30.6 | 31.0, 31.7, 26.7 |
| Append p50, ms | 18, 17, 18 | 33, 33, 27 |
| Append p99, ms | 532, 420, 582 | 297, 303, 309 |
| Tail lag p99, ms | 823, 680, 856 | 514, 522, 532 |
| The storm, seconds | 1.0, 0.8, 0.9 | 1.6, 0.8, 1.2 |
| One erasure when idle, median ms | 31, 28, 27 | 24, 23, 25 |

## `small`

These are three runs of each build in turn, of `./shredlog bench main-job --size small`. All passed every gate, and they show no gain in rate.

| | 0.1.0 | `a52d71f8` |
|---|---|---|
| Seconds | 89, 124, 75 | 91, 66, 80 |
| Server CPU-seconds a million | 139, 185, 116 | 142, 105, 127 |
| Append p99, ms | 259, 336, 258 | 346, 253, 440 |
| Tail lag p99, ms | 565, 631, 610 | 623, 545, 926 |
| The storm, seconds | 3.5, 2.8, 2.0 | 5.3, 4.4, 4.6 |

Appends can stall in the backfill's first seconds. On a very busy machine [three runs of six](the-backfills-first-seconds.md) missed the lag gate for that reason.

## `machine`

**No run at `machine` size has passed every gate, so there is no score.** The latest, on an otherwise idle 32-core AMD EPYC virtual machine, took 111 s, and its tail lag p99 was 1.8 s.
In [0.1.0's runs](first-release-figures.md) that was 1.6 to 5.9 s. That machine's disk loses half its speed for several seconds in every 40.
Background writes now [give way to a slow disk](a-disk-that-slows.md), but the run has not been repeated since.

## The peer

The peer is three Kafka brokers that sync every batch, with keys in PostgreSQL and encryption in the clients. These are three runs of `./shredlog bench peer` at `9a5d160c`, on 16 cores.

| | Shredlog | the peer | ratio |
|---|---|---|---|
| T1: a migration's CPU-seconds a million | 12.2, 12.3, 12.8 | 33.4, 25.5, 26.3 | 0.36, 0.48, 0.49 |
| T1: its seconds | 9.5, 9.7, 10.1 | 25.2, 18.7, 21.1 | 0.38, 0.52, 0.48 |
| T2: append p99 in its worst 10 s, ms | 201, 169, 199 | 241, 9,609, 3,338 | 0.83, 0.02, 0.06 |
| T3: million appends a second | 1.30, 1.26, 1.19 | 1.26, 1.08, 1.06 | 1.03, 1.17, 1.12 |
| T4: a replay's CPU-seconds a million | 1.8, 2.1, 2.1 | 8.1, 7.7, 7.8 | 0.23, 0.28, 0.27 |

The peer stalled in two runs of T2, for a reason that is not known, so only 0.83 compares like with like. 0.1.0's ratio there was 1.48 to 1.92. T1, T3 and T4 are no better than 0.1.0's.

## Small appends

Twelve stock producers append 30,000 events a second. These are three runs of each build in turn, shortly before `1452213c`, with
`./shredlog bench appends --runs 3 --systems OLD/bin/shredlog,shredlog --server-cores 11 --warm-up 16 --seconds 7`.

| | server CPU-µs an event | p50, ms | p99, ms |
|---|---|---|---|
| librdkafka, 0.1.0 | 169, 181, 191 | 40, 21, 22 | 1,565, 74, 65 |
| librdkafka, the later build | 113, 100, 103 | 27, 24, 26 | 52, 44, 44 |
| Java, 0.1.0 | 189, 149, 159 | 24, 18, 18 | 66, 71, 57 |
| Java, the later build | 114, 92, 97 | 19, 18, 18 | 35, 33, 33 |

By the medians, Java's appends take 0.61 of 0.1.0's CPU and 0.50 of its p99, and librdkafka's take 0.57 and 0.59. The median append is no quicker.
