# Where the stand-in's time goes

## The question

**At full size, how far is the main job from the hardware's limit, and is the gap work, a long tail or waiting?** That decides whether to make events cheaper, to spread work, or to change how nodes coordinate.

One machine can't say. It has three log nodes on one disk, each of which holds every key and every range, so it has no tail, no network and no look-ups on other machines. The run also needs about 600 GB of disk.
The smallest layout that holds the data on 24 GB disks with some slack has 36 log nodes.

## The run

**The machines were busy: the gap is work, and not a tail.** This is one run of `9c29f308`, over TLS, which still had the throttle. It took 154 s, which is 10,132 events a second for each of 192 server cores.
Every answer was right and no append was retried, but **it missed the gate on lag**, so it has no score.

The servers were 36 log machines of four cores, six key-shard machines of six, and four of three for the keepers and controllers. The clients had sixteen of six.
All are virtual machines, whose speeds differ, and whose network is a tunnel that runs on their own cores. [The rack's page](../testing/benchmark/rack/README.md#the-stand-in) has the commands, and the benchmark printed these tables.

**It took 154.2 s, or 15.6 times the limit of 9.9 s.** The limit is the longer of these two, and 3 ms for each of 300 cutovers:

- Cores, 6.3 s: 300,000,000 events at 4 µs, on 192 cores less 2.7 for the live load.
- Disks, 9.0 s: 1055 bytes an event on all replicas, live events too, at 35,365 MB/s. That is what the disks wrote for each busy second, when fullest.

| phase, in seconds of the clock | began | half | 90% | all | the long tail |
|---|---|---|---|---|---|
| Sealing: log nodes | 0.0 | 115.0 | 120.3 | 121.6 | 1.3 |
| Sealing: events | 0.0 | 65.4 | 103.5 | 120.8 | 17.2 |
| Audit: events | 0.0 | 68.9 | 107.8 | 123.9 | 16.1 |
| Cutover: consumers | 123.9 | 134.0 | 140.2 | 141.9 | 1.7 |
| Retirement: log nodes | 141.9 | 149.1 | 150.1 | 154.2 | 4.1 |

| request, ms | typical | slowest 1% | slowest |
|---|---|---|---|
| Append | 80 | 774 | 11,076 |
| Append until delivered | 293 | 2,294 | 21,889 |
| Cutover | 23 | 124 | 147 |
| Erasure | 169 | 5,767 | 6,685 |

| % of the log machines' cores | sealing to 90% | its tail, and the audit's | cutover to 90% | retirement to 90% | controller and keeper machines, sealing to 90% | key-shard machines, sealing to 90% |
|---|---|---|---|---|---|---|
| computing | 37 | 20 | 18 | 16 | 14 | 23 |
| sending | 8 | 6 | 6 | 6 | 0 | 0 |
| kernel, other programs | 25 | 19 | 18 | 17 | 17 | 15 |
| on disk | 4 | 2 | 2 | 5 | 0 | 0 |
| waiting: disk | 0 | 1 | 1 | 4 | 1 | 1 |
| waiting: host | 9 | 9 | 7 | 8 | 7 | 13 |
| waiting: pauses | 0 | 0 | 0 | 0 | 0 | 0 |
| waiting: other machines | 2 | 41 | 0 | 0 | 0 | 0 |
| waiting: replies or work | 12 | 0 | 48 | 44 | 61 | 48 |

| machine | done, s | history, GB | bulk CPU-s a GB | cores busy, % | host took, % | a write, ms | why |
|---|---|---|---|---|---|---|---|
| The median | 115.0 | 8.8 | 12.8 | 86.8 | 8.0 | 0.2 |  |
| log-10 | 121.6 | 8.7 | 9.0 | 88.3 | 8.0 | 0.3 | full cores |
| log-3 | 121.1 | 8.8 | 13.7 | 84.5 | 7.1 | 0.2 | waiting for others |
| log-13 | 121.0 | 8.8 | 12.6 | 87.6 | 13.1 | 0.2 | slower cores |
| log-29 | 120.3 | 8.7 | 9.8 | 87.6 | 13.2 | 0.3 | slower cores |

[The limit](what-binds-a-run.md#the-limit) leaves out the network, whose ceiling we didn't measure. A log machine sent 121 MB/s during the backfill, and 71 of that was the live load's. The fullest second was 358.
Two copies of history at that rate would take 16 s, so the true limit here may be nearer 20 s than 10.

## What it says

| core-µs an event, over the whole clock | | roofline |
|---|---|---|
| Sealing, auditing and the replay; shipping | 14.1; 1.6 | 4 |
| Appends; fetches; the threads that write files | 5.3; 5.4; 3.0 | 1.4 |
| Key shards and keepers | 4.3 | |
| Control; compiling; the rest | 1.8; 1.7; 0.2 | |
| **All the servers' processes** | **37.7** | **5.4** |

- **Only a fifth of the log machines' cores sealed or audited.** The kernel, the tunnel and the host took a third, and the live load most of the rest.
- **The live load alone took 36 server cores,** where three nodes on one machine need 9 for the same traffic. It also wrote 760 MB/s. So its cost goes with packets and syncs, and not with events.
- **Disks and pauses didn't bind.** The disks were 15% busy, and the JVMs were stopped for 0.3% of the time.
- **The idle 12% was probably the throttle.** Two nodes whose logs we read held their share at 0.06 to 0.6 for much of the run, with up to 42% of their cores idle.
- **The last machines were slower ones, with the same work.** Each wrote 8.7 or 8.8 GB, and they finished between 100 and 122 s. The hosts took 6 to 7% of most of the first ten, and 8 to 28% of most of the last ten.
  The row for log nodes understates this tail, since a node isn't done until it has the ranges that its slowest neighbour seals. The last tenth of the events took 17 s, where the others took 11.5 a tenth.
- **A fifth of the clock sealed nothing.** A cutover's commit took 10 ms, and spreading a `sealed` one 26 more. Telling the benchmark's own checkers took 6.6 of those 18 s.
  Retirement was 4.5 s of proof and 7.4 of deleting. Each shard proves 5 million keys in 2.3 to 4.3 s, and each node deletes its 20 logs at 0.2 to 0.3 s each.
- **The gate was missed mostly between 80 and 104 s,** when over 1% of appends were up to 11 s late while the median stayed under 90 ms. As that began, the hosts took half of two key-shard machines. One client machine was then over 94% busy until it ended. We can't say which was the cause.

So give the machines less to do: first the live load's cost for each packet and sync, then the event's own, and then the seconds that seal nothing.

## Again, after the changes

**Do the missing throttle, the cheaper live load and the quicker cutover shorten the stand-in, and does it now pass the gate on lag?** One machine can't say, since its one disk hides them. The layout and the command are the same.

**This run can't say. It took 306 s and missed four gates, on hosts that were far busier.** They took 30 to 43% of six log machines, and 65% of one key-shard machine. Some machines also had older processors.
So it shows how `d0ef5320` meets very uneven machines, and is no comparison with the run above. Every event was read back right, and no plaintext was left.

**It took 305.6 s, or 28.9 times the limit of 10.6 s.** The limit is the longer of these two, and 3 ms for each of 300 cutovers:

- Cores, 6.3 s: 300,000,000 events at 4 µs, on 192 cores less 2.7 for the live load.
- Disks, 9.7 s: 1056 bytes an event on all replicas, live events too, at 32,954 MB/s. That is what the disks wrote for each busy second, when fullest.

| phase, in seconds of the clock | began | half | 90% | all | the long tail |
|---|---|---|---|---|---|
| Sealing: log nodes | 0.0 | 153.7 | 188.9 | 306.5 | 117.6 |
| Sealing: events | 0.0 | 87.5 | 139.2 | 185.8 | 46.6 |
| Audit: events | 0.0 | 89.9 | 143.9 | 188.4 | 44.4 |
| Cutover: consumers | 188.4 | 206.5 | 218.8 | 220.4 | 1.6 |
| Retirement: log nodes | 220.4 | 292.1 | 294.1 | 305.6 | 11.5 |

| request, ms | typical | slowest 1% | slowest |
|---|---|---|---|
| Append | 217 | 1,286 | 8,454 |
| Append until delivered | 485 | 3,539 | 35,389 |
| Cutover | 57 | 251 | 274 |
| Erasure | 311 | 6,160 | 8,913 |

| % of the log machines' cores | sealing to 90% | its tail, and the audit's | cutover to 90% | retirement to 90% | controller and keeper machines, sealing to 90% | key-shard machines, sealing to 90% |
|---|---|---|---|---|---|---|
| computing | 29 | 0 | 16 | 18 | 15 | 19 |
| sending | 10 | 0 | 8 | 7 | 0 | 0 |
| kernel, other programs | 19 | 0 | 16 | 16 | 18 | 11 |
| on disk | 1 | 0 | 2 | 3 | 0 | 0 |
| waiting: disk | 1 | 0 | 1 | 2 | 2 | 1 |
| waiting: host | 14 | 0 | 17 | 17 | 21 | 20 |
| waiting: pauses | 1 | 0 | 0 | 0 | 0 | 0 |
| waiting: other machines | 7 | 0 | 0 | 0 | 0 | 0 |
| waiting: replies or work | 19 | 0 | 40 | 37 | 44 | 49 |

| machine | done, s | history, GB | bulk CPU-s a GB | cores busy, % | host took, % | a write, ms | why |
|---|---|---|---|---|---|---|---|
| The median | 153.7 | 8.7 | 14.2 | 75.3 | 9.2 | 0.3 |  |
| log-14 | 306.5 | 9.2 | 18.4 | 56.3 | 4.4 | 0.2 | slower cores |
| log-2 | 305.7 | 9.6 | 14.2 | 80.2 | 23.3 | 0.5 | slower cores |
| log-33 | 290.1 | 8.7 | 13.2 | 86.5 | 42.9 | 1.2 | slower cores, a slower disk |
| log-17 | 188.9 | 8.7 | 9.8 | 85.3 | 39.5 | 0.8 | slower cores, a slower disk |

Nodes that took ranges again after the audit count as still sealing, so the first row runs into retirement, and the column for the tail is empty. The rows for events are the ones to read.

| core-µs an event, over the whole clock | |
|---|---|
| Sealing, auditing and the replay; shipping | 18.5; 3.9 |
| Appends; fetches; the threads that write files | 9.0; 10.8; 2.6 |
| Key shards and keepers | 6.9 |
| Control; compiling; the rest | 4.2; 2.5; 0.6 |

**Here the gap is tails and waiting.** These are the hard cases that it found:

- **One sick machine held retirement up for 62 s.** `log-33` lost 43% of its cores and up to 8% of its messages. Its history was held to 10 MB/s, it fell behind with its copies, and retirement waited for it to fetch them and read them back.
- **The last tenth of the events took 47 s,** although 187 ranges were sealed on other nodes.
- **A slow key shard stalled the backfill.** In the first 40 s, 721 sealing tasks failed because one of two shards didn't answer in time. Only 25 million events were sealed in the first 36 s, against 67 million in the run above.
- **Producers retried 36,190 records.** Nearly all refusals were `NOT_LEADER_OR_FOLLOWER`. Four nodes were found slow, and `log-33` four times.
- **The median append took 300 to 800 ms for most of the backfill's first 100 s,** when most keys are made, and about 100 ms after it. We don't know how much of that was the slow shard's, and how much the missing throttle's.
- **One right password was refused.** Before the clock began, `log-26` logged that `consumer-279`'s SCRAM proof was wrong. The user existed, and it was the only failed login in the servers' logs of either run. That failed poll is the one case that missed `once_and_in_order`, and the checker saw no event lost, repeated or out of order. The cause was [the client's JDK](bugs/kafka-protocol/gauges-1-a-right-password-refused.md).

The live load alone still took 38 cores. It wrote 470 MB/s, where it had written 760.

## Old and new in turn

**Did the changes between those runs make many machines slower or less steady, or was it the hosts?** They include no throttle, `DiskPace`, tallies, brief leases, key tables and cohorts. Only the two builds in turn on the same machines can say.

**On the same machines the new build was faster in all three pairs: 85 to 87 s against 91 to 131.** The medians differ by 1.16 times, and the closest pair by 1.06. So the 306 s were probably the hosts'.
But these hosts took only 7 to 8%. **We still don't know whether the old build meets a sick machine better,** since it has no `DiskPace` to hold one to 10 MB/s.

The servers were 0.5.0 (`4eb5f2e4`) and `fa7d983a`, with a new cluster and seed for each run. The clients and checker were `fa7d983a`'s. The layout and the command are the stand-in's, with `--events 100000000 --storm 200000`, which makes 15 million people.

**No run has a score, or was read back or scanned.** Run 1 was still waiting for its clients to settle when our time limit ended it, 150 s after its clock stopped. To fit three pairs, we ended the others within a minute of their clocks.
So there are no gates, and no latency or lag as clients saw them. The consumers checked what they received until then, and reported only the logins below.

| run | 1, new | 2, old | 3, new | 4, old | 5, new | 6, old |
|---|---|---|---|---|---|---|
| **Seconds** | **86.5** | **130.8** | **85.3** | **99.8** | **85.9** | **90.9** |
| Backfill and audit | 61.9 | 83.8 | 61.2 | 75.3 | 61.7 | 66.4 |
| Cutover | 18.7 | 40.4 | 19.1 | 18.5 | 19.1 | 18.8 |
| Retirement | 5.9 | 6.6 | 5.0 | 6.0 | 5.1 | 5.7 |
| Hosts took of the log machines, %: mean; most | 8; 20† | 7; 17† | 7; 14 | 7; 16 | 8; 13 | 7; 12 |
| And of the key-shard machines | 9; 17† | | 3; 8 | 6; 9 | 4; 9 | 10; 28 |
| Batches that producers retried: on the clock; off it | 36; 65 | 0 | 0 | 0 | 0 | 0 |
| Batches that nodes refused | 0 | 0 | 0 | 0 | 0 | 0 |
| Produce requests over 100 ms in the node, % | 7.4 | 8.8 | 2.6 | 3.9 | 2.1 | 10.7 |
| And over 1 s | 0.003 | 0.002 | 0.033 | 0.000 | 0.005 | 0.004 |
| Connections closed on the clock as slow to read | 28 | 91 | 13 | 1 | 1 | 3 |
| Bytes sent again on the worst link to a client, % | | 40 | 30 | 13 | 11 | 18 |
| Right passwords refused | 4 | 0 | 0 | 0 | 0 | 0 |
| Seconds to load history, off the clock | 77 | 36 | 39 | 29 | 32 | 48 |

† Since the machines started. The other runs' shares are over the clock.

Retries come from the clients' logs. Refusals and request times come from the log nodes' `/metrics`, and cover the whole run, loading too. The links' figures come from `ss` at the end, for the connections still open.

- **The gain is nearly all in the backfill.** The cutover took about 19 s with either build, so the quicker cutover doesn't show here. The old build's times fell with each run, so more pairs might narrow the gap.
- **The new build had fewer slow appends, but more of the slowest.** Its share over 100 ms was lower in every pair, and its share over 1 s higher.
- **Only run 1 retried, and no node refused anything.** `shredlog_refused_batches_total` was 0 for every cause. All its retries were `REQUEST_TIMED_OUT`, from two client machines to three nodes. It was also the first run on fresh machines.
- **A few links between a log machine and a client machine lost packets heavily, under both builds.** The median link sent 1 to 2% of its bytes again. In run 2, the two worst had 100 MB queued, and their nodes closed most of the slow connections.
  Run 1's retries were on links that had such closures too. That probably explains them, its wait to settle and run 2's long cutover, but we didn't read run 1's sockets.
- **`DiskPace` held history back in 4 to 9% of the nodes' reports on their tasks.**
- **[The refused password](bugs/kafka-protocol/gauges-1-a-right-password-refused.md) came back,** four times in run 1.

At this length the rate is about 6,100 events a second for each server core. It can't be compared with the runs above, since the 24 s after the audit hardly shrink with the history.

## After the cheaper live load

**With a slower beat for Raft, live events in blocks, and quicker cutovers, does the stand-in pass every gate in 120 s on 192 cores?** One machine can't say, since its disk binds there and it has no network. The layout and the command are the same.

**At `7d2df1c55` it passed every gate, for the first time, in 120.5 s.** That is 12,962 events a second for each core, and half a second over the aim. The hosts took 8% of the log machines, as in the first run above, but these were other machines.

**It took 120.5 s, or 13.3 times the limit of 9.0 s.** The limit is the longer of these two, and 3 ms for each of 300 cutovers:

- Cores, 6.3 s: 300,000,000 events at 4 µs, on 192 cores less 2.7 for the live load.
- Disks, 8.1 s: 1052 bytes an event on all replicas, live events too, at 38,940 MB/s. That is what the disks wrote for each busy second, when fullest.

| phase, in seconds of the clock | began | half | 90% | all | the long tail |
|---|---|---|---|---|---|
| Sealing: log nodes | 0.0 | 89.0 | 97.2 | 103.8 | 6.6 |
| Sealing: events | 0.0 | 45.7 | 80.1 | 97.3 | 17.2 |
| Audit: events | 0.0 | 46.7 | 81.1 | 98.2 | 17.0 |
| Cutover: consumers | 98.2 | 105.6 | 109.8 | 110.5 | 0.7 |
| Retirement: log nodes | 110.5 | 118.1 | 118.1 | 120.5 | 2.4 |

| request, ms | typical | slowest 1% | slowest |
|---|---|---|---|
| Append | 96 | 340 | 1,057 |
| Append until delivered | 303 | 639 | 2,933 |
| Cutover | 22 | 78 | 127 |
| Erasure | 160 | 9,110 | 10,027 |

| % of the log machines' cores | sealing to 90% | its tail, and the audit's | cutover to 90% | retirement to 90% | controller and keeper machines, sealing to 90% | key-shard machines, sealing to 90% |
|---|---|---|---|---|---|---|
| computing | 40 | 21 | 22 | 21 | 17 | 29 |
| sending | 10 | 7 | 8 | 8 | 0 | 0 |
| kernel, other programs | 27 | 25 | 26 | 25 | 21 | 19 |
| on disk | 1 | 3 | 3 | 6 | 0 | 0 |
| waiting: disk | 0 | 1 | 1 | 4 | 2 | 1 |
| waiting: host | 8 | 2 | 2 | 2 | 1 | 2 |
| waiting: pauses | 0 | 0 | 0 | 0 | 0 | 0 |
| waiting: other machines | 4 | 39 | 0 | 0 | 0 | 0 |
| waiting: replies or work | 8 | 1 | 38 | 35 | 60 | 49 |

| machine | done, s | history, GB | bulk CPU-s a GB | cores busy, % | host took, % | a write, ms | why |
|---|---|---|---|---|---|---|---|
| The median | 89.0 | 8.7 | 11.3 | 91.2 | 8.7 | 0.2 |  |
| log-32 | 103.8 | 8.7 | 6.0 | 94.1 | 12.3 | 0.7 | a slower disk |
| log-26 | 97.8 | 8.7 | 10.5 | 93.1 | 11.0 | 0.3 | full cores |
| log-4 | 97.4 | 8.7 | 11.5 | 93.7 | 10.8 | 0.3 | full cores |
| log-25 | 97.2 | 8.7 | 12.3 | 92.6 | 9.6 | 0.3 | full cores |

| core-µs an event, over the whole clock | `9c29f308` | `7d2df1c55` | roofline |
|---|---|---|---|
| Sealing, auditing and the replay; shipping | 14.1; 1.6 | 12.6; 2.9 | 4 |
| Appends; fetches; the threads that write files | 5.3; 5.4; 3.0 | 4.0; 4.1; 1.0 | 1.1 |
| Key shards and keepers | 4.3 | 4.4 | |
| Control; compiling; the rest | 1.8; 1.7; 0.2 | 1.5; 1.7; 0.2 | |
| **All the servers' processes** | **37.7** | **32.3** | **5.1** |

- **The machines were still busy.** Only 12% of the log machines' cores waited for work or for others until 90% was sealed. The kernel and the tunnel took 27%, sending 10 and the host 8.
- **The live load is no cheaper here.** Alone it took 42 server cores, where it took 36, and wrote 545 MB/s, where it wrote 760. Its share for each event fell because the clock is shorter.
- **The last tenth of the events again took 17 s,** where the others took 9 a tenth. Three of the last four machines had full cores, and the same work as the rest.
- **Cutovers and retirement took 22 s,** where they took 30. Telling the benchmark's checkers was 4.2 s of that, the key shards' proofs 5.2, and deleting 4.4.
- **The storm took 14 s,** against an aim of 10.

**A second run on the same machines took 148.7 s, and has no score.** From second 35 the host took 70 to 88% of one client machine, whose appends and consumers fell over a minute behind. Telling its checker of the cutovers took 36.9 s.
The servers' parts were as before: 95 s for the backfill and audit, 7.6 for the cutovers themselves, and 9.5 for retirement. We ended it while that machine was still catching up, so nothing was read back or scanned. It would have missed the gates on lag and retries.

## The build for 0.6.0

**Does the build for the release pass every gate in 120 s?** The one run that passed took 120.5. The layout and the command are the same.

**No. At `c0311228e` it took 148.4 s, and missed the gates on retries, on the load's rate and on lag.** Every event was read back right, and no plaintext was left. The hosts took 12% of the log machines, 44% of one, 23% of the keepers' and controllers', and over 30% of two client machines.
These were other machines, so the run doesn't say whether the build is slower. We didn't run it again.

| | `7d2df1c55` | `c0311228e` |
|---|---|---|
| Half; 90%; all of the events were audited, s | 46.7; 81.1; 98.2 | 48.9; 83.5; 103.9 |
| Cutovers; of that, telling the checkers | 12.3; 4.2 | 32.3; 8.4 |
| The typical cutover, ms | 22 | 69 |
| Retirement, s | 10.0 | 12.2 |
| Append p50; p99; tail lag p99, ms | 96; 340; 639 | 123; 786; 2,490 |
| Records retried | 0 | 10,343 |
| Core-µs an event | 32.3 | 36.3 |
| % of the log machines' cores until 90% was sealed: computing; sending; kernel; host | 40; 10; 27; 8 | 40; 10; 24; 12 |

- **20 of the 28 more seconds were cutovers.** They go one by one, and a `sealed` one waits for the slowest node. `log-6`, whose host took 44% and whose writes took 8.6 ms against the median's 0.4, was still fetching ranges until second 130. We think that they waited for it, but didn't trace one.
- **Four log nodes were found slow on the clock,** with syncs of 0.2 to 2.6 s where their peers' took 3 to 5 ms. All but one of the 254 refusals were `NOT_LEADER_OR_FOLLOWER`.
- We didn't find which partition was over a second behind when the clock stopped.

No login failed in this run, or in two of a third of its size, with [the clients' new handler](bugs/kafka-protocol/gauges-1-a-right-password-refused.md).

## The build for 0.7.0

**With paced answers, an earlier read-back and a shorter tail for the backfill, does the stand-in pass every gate, and how near is it to 90 s?** [A third of it](what-a-front-spends.md#the-changes-together) passed, but has a third of the machines to be sick, and of the load on key shards and keepers. The layout and the command are the same.

**No. At `38134cf2c` it took 140.8 s, and missed the gate on lag, with a p99 of 1,130 ms.** It passed the others. No append was retried, no node was found slow, every event was read back right, and no plaintext was left.
This is one run, on other machines than any before. The hosts took 12% of the log machines, 44% of one, and 35% of one client machine.

**It took 140.8 s, or 11.0 times the limit of 12.8 s.** The limit is the longer of these two, and 3 ms for each of 300 cutovers:

- Cores, 6.3 s: 300,000,000 events at 4 µs, on 192 cores less 2.7 for the live load.
- Disks, 11.9 s: 1054 bytes an event on all replicas, live events too, at 26,726 MB/s. That is what the disks wrote for each busy second, when fullest.

| phase, in seconds of the clock | began | half | 90% | all | the long tail |
|---|---|---|---|---|---|
| Sealing: log nodes | 0.0 | 105.8 | 107.8 | 115.0 | 7.2 |
| Sealing: events | 0.0 | 54.5 | 92.4 | 108.3 | 15.8 |
| Audit: events | 0.0 | 55.7 | 93.5 | 110.8 | 17.3 |
| Cutover: consumers | 110.8 | 120.6 | 127.0 | 128.8 | 1.7 |
| Retirement: log nodes | 128.8 | 134.1 | 138.1 | 140.8 | 2.7 |

| request, ms | typical | slowest 1% | slowest |
|---|---|---|---|
| Append | 88 | 471 | 1,851 |
| Append until delivered | 313 | 1,130 | 10,420 |
| Cutover | 30 | 122 | 164 |
| Erasure | 197 | 7,930 | 8,978 |

| % of the log machines' cores | sealing to 90% | its tail, and the audit's | cutover to 90% | retirement to 90% | controller and keeper machines, sealing to 90% | key-shard machines, sealing to 90% |
|---|---|---|---|---|---|---|
| computing | 42 | 22 | 23 | 22 | 17 | 28 |
| sending | 10 | 8 | 8 | 8 | 0 | 0 |
| kernel, other programs | 26 | 22 | 22 | 22 | 19 | 18 |
| on disk | 2 | 3 | 3 | 6 | 0 | 0 |
| waiting: disk | 0 | 1 | 1 | 3 | 2 | 1 |
| waiting: host | 12 | 12 | 10 | 9 | 3 | 5 |
| waiting: pauses | 0 | 0 | 0 | 0 | 0 | 0 |
| waiting: other machines | 2 | 31 | 0 | 0 | 0 | 0 |
| waiting: replies or work | 6 | 1 | 32 | 30 | 59 | 48 |

| machine | done, s | history, GB | bulk CPU-s a GB | cores busy, % | host took, % | a write, ms | why |
|---|---|---|---|---|---|---|---|
| The median | 105.8 | 8.7 | 11.7 | 92.8 | 10.0 | 0.3 |  |
| log-24 | 115.0 | 8.7 | 8.0 | 94.0 | 31.6 | 0.9 | slower cores, a slower disk |
| log-15 | 113.0 | 8.7 | 11.4 | 94.0 | 10.4 | 0.5 | full cores |
| log-0 | 108.3 | 8.7 | 10.8 | 92.7 | 10.2 | 0.2 | full cores |
| log-17 | 107.8 | 8.7 | 7.9 | 95.4 | 11.3 | 0.4 | full cores |

| | `7d2df1c55` | `c0311228e` | `38134cf2c` |
|---|---|---|---|
| Hosts took of the log machines | 8% | 12% | 12% |
| Seconds: backfill and audit + cutover + retirement | 98.2 + 12.3 + 10.0 | 103.9 + 32.3 + 12.2 | 110.8 + 18.0 + 12.1 |
| Core-µs an event: sealing, auditing and the replay; shipping | 12.6; 2.9 | | 13.1; 3.1 |
| Appends; fetches; the threads that write files | 4.0; 4.1; 1.0 | | 5.6; 5.5; 1.4 |
| All the servers' processes | 32.3 | 36.3 | 37.9 |
| Cores of the live load alone | 42 | | 50 |

- **The log machines' cores still bind.** They were 91% busy in the backfill, and only 8% waited for work or for others. Sealing and audits had about 35 of their 144 cores, and the kernel, the tunnel and the hosts 55. Even with no cutover or retirement, 90 s would need a quarter more for sealing.
- **The backfill was the slowest of the three.** The appends' threads took 11.9 cores over the clock, against 10.0 at `7d2df1c55`, and 9.3 for three times [the twelve](what-a-front-spends.md#the-changes-together). The slow beat was halved after that run, which probably explains it, and gave a median of 88 ms against 96. Only runs in turn can say.
- **Lag goes with lost packets.** Its p99 was over 1 s in 56 of 142 seconds. In the median one of those, all machines together had 110 of TCP's time-outs, against 29 in the others. The median log machine had 1.2 a second and sent 48 segments again, and five had 6 to 12. The hosts took little of four of those five.
  A third of the bad seconds came after the backfill, with a third of the cores idle but a client machine about 90% busy. We didn't find which partitions were late.
- **The last tenth of the events again took 17 s,** where the others took 10 a tenth. On the twelve it took 9.
- **Cutovers and retirement took 30 s.** Telling the benchmark's checkers was 5.6 of that, confirming keys 2.8, and deleting 8.9.
- **The storm again took 14 s,** against an aim of 10.
- Loading history took 120 s, off the clock, and the consumers needed 150 s after it to finish. We suspect the one that replays history, but didn't look.
