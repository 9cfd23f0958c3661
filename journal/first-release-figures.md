# The first release's figures

These runs were made on builds shortly before release 0.1.0. [The benchmarks](../docs/benchmarks.md) have the method and today's figures.

## The main job

**At `machine` size no run has passed every gate, so there is no score.** Every answer is right and no append is refused, but consumers lag by more than 1 s.
It passes at half size. [The journal](what-binds-the-main-job.md) says what binds it.

Each column has three runs in order, on AMD EPYC virtual machines without TLS. The two `machine` columns took turns on one otherwise idle machine.

| | `machine` at `baseline` | `machine` at `5a18096` | half size at `5a18096` | `small` at `5a18096` |
|---|---|---|---|---|
| Cores | 32, Zen 3 | 32, Zen 3 | 16 of a shared 32, Zen 5 | 2 of a shared 32, Zen 5 |
| Every answer right | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| `load_kept_its_rate` | **0 of 3** | **1 of 3** | 3 of 3 | 3 of 3 |
| `tail_lag_within_1s` | **0 of 3** | **0 of 3** | 3 of 3 | 3 of 3 |
| Thousands of events a second | 108, 116, 128 | 116, 160, 129 | 262, 264, 301 | 25, 29, 30 |
| The same for each server core | 6.8, 7.3, 8.0 | 7.2, 10.0, 8.1 | 33, 33, 38 | 12, 15, 15 |
| Server CPU-seconds a million | 129, 113, 106 | 106, 75, 92 | 27, 27, 23 | 65, 55, 53 |
| Tail lag p99, seconds | 92, 83, 72 | 5.9, 1.6, 1.6 | 0.52, 0.60, 0.54 | 0.44, 0.45, 0.46 |
| Append p99, seconds | 92, 83, 71 | 1.9, 0.87, 0.94 | 0.27, 0.25, 0.30 | 0.15, 0.12, 0.21 |
| Append p99 in the best and the worst 10 s of any run (T2) | 18 s, 104 s | 87 ms, 2.7 s | 34 ms, 459 ms | 50 ms, 256 ms |
| The storm, seconds | 7.6, 4.9, 5.9 | 5.0, 4.4, 5.0 | 2.5, 2.3, 2.6 | 1.4, 0.8, 1.2 |
| Peak disk, GB | 74, 71, 73 | 77, 68, 74 | 26, 26, 25 | 2.4, 2.4, 2.4 |

- The two `machine` ranges of events a second overlap, so the rate is not shown to be higher. The first aim is 300,000, in 45 GB of disk.
- The clients differ too. `baseline`'s live producers have `linger.ms` 2 and `batch.size` 32 KiB, against 5 and 256 KiB, which is harder on the servers. Its consumers also spend more on checking.
  It needs `prependGroupId` in `distribution/pom.xml` to build.
- Half size is `--size machine --events 10000000 --live-rate 75000 --server-cores 8`, with all 300 consumers.
- `--secure` was last compared at `05d53be`, in three pairs of `--size small --server-cores 4`. It added 10 to 39% to the servers' CPU and 17 to 55% to the time. On two cores it missed the lag gate.

## The peer

These are all three runs of `./shredlog bench peer` at `40fbf07`, in order, on 16 cores of an otherwise idle 32-core AMD EPYC virtual machine. TLS was off on both sides.

| | Shredlog | the peer | ratio |
|---|---|---|---|
| T1, CPU-seconds a million | 11.6, 13.1, 12.1 | 30.8, 24.4, 26.2 | **0.38, 0.54, 0.46** |
| T1, seconds | 9.9, 13.9, 12.3 | 23.1, 18.2, 19.5 | **0.43, 0.76, 0.63** |
| T2, ms | 449, 300, 437 | 238, 203, 228 | **1.89, 1.48, 1.92** |
| T2, seconds that the migration took meanwhile | 18.5, 21.3, 17.2 | 34.3, 31.4, 28.5 | |
| T3, million events a second | 1.46, 1.41, 1.42 | 1.26, 1.16, 1.23 | **1.16, 1.22, 1.15** |
| T4, CPU-seconds a million | 1.89, 1.78, 1.97 | 7.80, 7.74, 7.20 | **0.24, 0.23, 0.27** |

Shredlog's time in T1 also depends on the disk. All three replicas share one, and write 8 GB at about 1 GB a second; that machine's disk sometimes slowed to 450 MB a second.
