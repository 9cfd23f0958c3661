# Filling the cores during a backfill

## Problem

On `rack`, 0c86697's servers used 33 of their 72 cores. Four mechanisms slowed a backfill, each by a rule of its own. `Throttle` gave up five sixths of its tasks whenever any one append took
25 to 100 ms, which on real machines is always. `Syncs` rested between syncs, `Backoff` rested the bulk threads of crowded nodes, and those threads ran at nice 10.

## Taking the throttle away was not enough

We first ran half of `rack` (six servers of six cores, 50M events) with 18 tasks a node and no throttle. It took 141 s, and the machines were 45 to 70% busy. Two of the six used under half a core
for sealing and auditing, and the last 30 s went on their catching up. Plain sockets between the same machines showed why:

| into one machine | MB a second |
|---|---|
| One connection | 65 to 74 |
| Four or twelve connections from one peer | 140, 144 |
| One connection from each of three peers | 158 |
| Four from each of three | 315 |

So a connection is easily filled, and the code made that worse in three ways. We read these from the code and the machines' counters, and did not try each cure alone.

| fault | cure |
|---|---|
| Key look-ups shared a connection with range files, behind up to 14 MB of them. | Files have their own lane. |
| A node ran eight downloads in all, oldest first, and each only from its sealer. | Each peer has three turns, and a file that has waited a second may come from either replica (`PullQueue`). |
| A replica that was behind took audits of files that it lacked. They filled its tasks, so it sealed nothing, and so had to fetch every file. | A claim lists the files at hand. Others are given out only after 5 s. |

## One throttle

`Throttle` now keeps one number, the share of the node. It sets the tasks in hand, and the cores of the bulk threads (`BulkPool`), which take effect within one step of a task.
It follows the median of the last seven readings of the slowest append, so that one pause changes nothing. `Backoff` and the rests in `Syncs` are gone. Two fixed settings remain, which react to nothing:
nice 10, and a bound on the bytes being synced at once.

The hard part is appends that are slow for another reason. The throttle learns that latency when it has no task, or has gone down to its least share, and then allows half as much again.
Our first version learnt it gradually. In its unit test it settled at a sixteenth of the node beside appends of a steady 150 ms, since it stopped learning as soon as it left the floor.
It now takes the reading at once, and forgets it over minutes.

## Which latency

`machine` size with 8M events, where the live load takes most of the cores. One run each, of 8d97727c on a machine of its own. The second waited three times as long for its host's cores.

| held; limit | seconds | mean share | append p50; p99, ms | tail lag p99 | gates |
|---|---|---|---|---|---|
| 100; 300 ms | 43.2 | 0.39 | 87; 569 | 1.06 s | lag missed |
| 50; 100 ms | 60.6 | 0.23 | 46; 236 | 0.54 s | all passed |

**Choice.** 80 and 150 ms, which lie between the two and have not been run at this size. In the first run a tenth of the readings were over 195 ms, so we lowered the limit most.
We did not go down to 50, because on real machines that were far from full, each second's slowest appends already took clients 80 ms or more.

**On two cores** we ran `small` beside 0c86697, on a busy machine. The other changes of this release are mixed into the later rows.

| held; limit | seconds, and 0c86697's | tail lag p99, and 0c86697's |
|---|---|---|
| 100; 300 ms | 120, 118; 106, 107 | 1.52, 0.88; 0.80, 0.63 |
| 80; 150 ms | 169, 119 | 1.20, 1.21 |
| The same, resting by CPU used and not by the clock, with two tasks at least | stopped unfinished after 230 s in all; 122 | |

Appends there take 100 to 150 ms whatever the share, so a limit of 150 held the backfill at its floor. Nodes of one or two cores keep the limit of 300. `Backoff` may have protected their consumers better.

## The compiler, over 18 minutes

Servers ran with less inlining, which had paid in [one short run](collection-pauses.md). We ran two clusters at once on the same four busy cores, each through `bench wide --scale 0.5` with the usual shape 40 times.
These are the servers' mean CPU-seconds for 500,000 events. The machine grew quieter as they ran, so only the two of a pair compare.

| less inlining; default | rounds 1 to 5 | 6 to 20 | 21 to 40 |
|---|---|---|---|
| Append | 11.3; 12.0 | 8.4; 8.2 | 6.5; 6.3 |
| Read | 4.3; 4.6 | 3.4; 3.0 | 2.4; 2.3 |
| Migrate | 16.9; 17.4 | 12.7; 12.4 | 10.2; 9.9 |

Less inlining saves about 4% for the first million events of a node, and costs about 3% from then on. Both are small beside the noise, and servers run for months, so they went back to the default, until [we measured cold nodes](compiling-less.md).

## Weighed, and not built

The shares are from the profile of that first run's busy node, whose process used about 3.3 cores.

- **Shipping from direct buffers.** A prototype took a byte from 1.36 to 1.11 ns, which is 0.2 of an event's 37 microseconds. The threads that carry files used 0.19 cores, about half of it in the kernel.
- **Another TLS.** Netty already uses BoringSSL, and the profile shows its AES-GCM for AVX-512.
- **Direct I/O for range files.** On those machines a write to fresh cache cost 3 to 4 ns a byte, against under 0.1 past the cache. But files leave the cache after their audit, so pages are reused, and
  writing took 0.16 cores in all. The sealer and the auditor would then read from the disk what they now have cached. We fixed only the case in which a late file stayed cached.
- **An ahead-of-time cache for nodes.** Compiling took 0.1 cores during the backfill, and 0.29 in a window of the live load before it. A cache would need a training migration on every installation.
- **Another collector.** G1's threads used 0.01 cores.
- **The auditor making its own ciphertexts.** They are 242 of a block's 332 bytes an event. A byte costs these machines 8 to 12 ns to send and receive, so one copy less saves 2 to 3 microseconds.
  A second sealing costs about as much. Fused with the audit it might cost 1, for a gain of about 5% here and none on an ordinary network. It would also need a repair for each person erased in
  between, which [spoilt half the copies](backfill.md) last time. We [built it later](one-shipment-less.md), and it lost.

## Wrong guesses

- We took the throttle to be all that left cores idle, and the network's cost to be only its CPU.
- We expected direct buffers and TLS to matter.

## Not yet measured

The cures for shipping have not been timed on real machines, and neither has the throttle.

## One machine, with the rack's mix

This has a fifth of `rack`'s history and storm, and about as much of its live load. It crosses no real network, so it does not predict [the rack](../docs/scale.md#the-rack).

```sh
./shredlog bench main-job --size machine --live-rate 12000 --storm 14000 --secure
```

The two builds took turns, three runs each, on an otherwise idle 32-core AMD EPYC virtual machine. The servers had 16 cores, and TLS was on. The host was short of cores during 0.1.0's first run.

| | 0.1.0 | `40e42db7` |
|---|---|---|
| **Events a second for each server core** | 16,404, 21,504, 20,720 | **29,932, 29,100, 28,523** |
| Gates missed | `tail_lag_within_1s` in the third run, which so has no score | None |
| Seconds in all | 76, 58, 60 | 42, 43, 44 |
| Median seconds: backfill and audit + cutover + retirement | 51 + 4.5 + 4.8 | 36 + 2.2 + 4.6 |
| Server CPU-seconds a million | 40.5, 32.7, 33.6 | 29.0, 30.6, 29.9 |
| The same without the live load | | 13.6, 15.3, 12.8 |
| Server cores busy | 10.6, 11.2, 11.2 | 13.9, 14.2, 13.7 |
| The same with the live load alone | | 7.4, 7.1, 7.8 |
| Append p99, ms | 408, 479, 684 | 338, 475, 422 |
| Append p99 in the best and the worst 10 s of any run, ms | 62, 1,057 | 62, 688 |
| Tail lag p99, ms | 717, 799, 1,171 | 602, 872, 655 |
| The storm, seconds | 1.0, 1.0, 0.9 | 2.1, 1.5, 1.9 |
| One erasure when idle, ms | 28 to 38 | 22 to 32 |
| Peak disk, GB | 43, 43, 43 | 38, 38, 38 |

By the medians the job is 1.4 times as fast as 0.1.0's. More of that comes from busier cores than from less CPU. The storm takes nearly twice as long.

A [later series](second-release-figures.md#one-machine-with-the-racks-mix) did not repeat that gain. 0.1.0 was a fifth quicker in it, and the new build slower in two runs of three. We did not find out why.
