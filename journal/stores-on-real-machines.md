# Stores on real machines

## The questions

[Fronts and stores](fronts-and-stores.md) had run only in the simulator, whose machines are endlessly fast, and as seven processes. One machine can't hold hundreds of JVMs under load, and has no cost for a packet.

1. **Do 12 fronts and 288 one-core stores pass every gate at a third of the stand-in?** Each front then has the load that it would have on 900 machines, so a miss here rules the larger run out.
2. **Does the curve reach 70% of linear at 300 machines, with no append retried?** [Held appends](holding-late-appends.md) and the repeats of overdue tasks had not run there.
3. **Do the promises hold at the load of the first, while a zone is cut off and ten machines are destroyed, and how long do appends stop?**

The first set of 340 machines missed two gates, and was given back. The second asked whether three changes and larger fronts pass them, and then took the other questions.
All were virtual machines, whose speeds differ, and whose network is a tunnel on their own cores. Each figure is one run.

## A third of the stand-in

**It missed the gate on lag both times, so 900 machines were not tried.** Every answer was right.

| | `9862b2f08`, with the first two fixes below | `5073e152d` |
|---|---|---|
| A front's cores | 4 | 6 |
| Hosts took of the log machines; the most of one front, for 5 s | 11%; 59% | 7%; 40% |
| **Seconds:** backfill and audit + cutover + retirement | **106:** 52 + 49 + 4.6 | **46:** 28.5 + 14.3 + 3.1 |
| Append p50; p99; tail lag p99, ms | 115; 1,311; 5,145 | 54; 379; 1,343 |
| Appends retried | 312 | 0 |

The second build also has other speed work, and its hosts were quieter, so only the rows below that count one thing are a change's own gain.

| what was found | the change | what it gave |
|---|---|---|
| Kafka's metadata listed every store. | It lists those that lead, and one of each zone. | 16 brokers and not 300. Made before the first run. |
| Stand-ins were chosen by their ids as text, so node 100, a store, drove migrations. | By number | Found by reading, and not measured |
| A `sealed` cutover waited for the slowest of 300 nodes. | [It skips stores that lead nothing.](a-cutover-past-the-stores.md) | 240 to 390 ms, down to 37 to 85 |
| A front followed 46 stores with 24 partitions, so no packet carried two. | A store's partitions share a front. | 25 stores a front. Five of 288 stores had a partition too few before, and seven one too many. |
| Each store probed its fronts ten times a second, and every 3 ms after a late answer, which is when the front is busiest. | A store that leads nothing probes twice a second. | With the row above, an idle front gets 4,600 packets a second, not 9,500. The live load's control threads took 14 cores, not 25. |

**A wrong guess:** we expected the last two to halve a loaded front's packets. It got 27,000 a second before, and 29,000 after. Quicker appends probably made smaller batches.
The rarer probes cost something too. A store can no longer prove that its link loses packets until it leads, and one late answer now makes it doubt itself for half a second.

**It took 45.9 s, or 24.4 times the limit of 1.9 s.** The limit is the longer of these two, and 3 ms for each of 300 cutovers:

- Cores, 1.0 s: 100,000,000 events at 4 µs, on 408 cores less 0.9 for the live load.
- Disks, 0.3 s: 1052 bytes an event on all replicas, live events too, at 394,247 MB/s. That is what the disks wrote for each busy second, when fullest.

| phase, in seconds of the clock | began | half | 90% | all | the long tail |
|---|---|---|---|---|---|
| Sealing: log nodes | 0.0 | 19.4 | 23.2 | 27.0 | 3.8 |
| Sealing: events | 0.0 | 14.0 | 19.3 | 26.7 | 7.4 |
| Audit: events | 0.0 | 17.3 | 21.4 | 28.5 | 7.1 |
| Cutover: consumers | 28.5 | 36.9 | 42.1 | 42.8 | 0.7 |
| Retirement: log nodes | 42.8 | 45.1 | 45.1 | 45.9 | 0.8 |

| request, ms | typical | slowest 1% | slowest |
|---|---|---|---|
| Append | 54 | 379 | 2,130 |
| Append until delivered | 276 | 1,343 | 9,503 |
| Cutover | 31 | 182 | 224 |
| Erasure | 393 | 5,439 | 5,439 |

| % of the log machines' cores | sealing to 90% | its tail, and the audit's | cutover to 90% | retirement to 90% | controller and keeper machines, sealing to 90% | key-shard machines, sealing to 90% |
|---|---|---|---|---|---|---|
| computing | 48 | 14 | 14 | 15 | 21 | 28 |
| sending | 6 | 2 | 3 | 3 | 0 | 0 |
| kernel, other programs | 16 | 13 | 12 | 12 | 19 | 18 |
| on disk | 2 | 3 | 3 | 6 | 0 | 0 |
| waiting: disk | 0 | 1 | 1 | 2 | 1 | 1 |
| waiting: host | 8 | 5 | 5 | 5 | 21 | 5 |
| waiting: pauses | 0 | 0 | 0 | 0 | 0 | 0 |
| waiting: other machines | 6 | 60 | 0 | 0 | 0 | 0 |
| waiting: replies or work | 13 | 2 | 62 | 56 | 37 | 47 |

| machine | done, s | history, GB | bulk CPU-s a GB | cores busy, % | host took, % | a write, ms | why |
|---|---|---|---|---|---|---|---|
| The median | 19.4 | 0.2 | 14.7 | 90.3 | 8.8 | 0.2 |  |
| store-7 | 27.0 | 0.3 | 18.0 | 88.9 | 11.6 | 0.2 | slower cores |
| store-27 | 26.9 | 0.3 | 11.9 | 95.3 | 12.3 | 0.2 | full cores |
| store-26 | 26.8 | 0.2 | 13.7 | 96.4 | 13.9 | 0.2 | slower cores |
| store-30 | 26.7 | 0.2 | 17.7 | 79.4 | 7.5 | 0.2 | slower cores |

### What stands in the way

- **Lag comes from lost packets.** Each front sent 200 to 700 segments a second again, in every phase. One front's tunnel passed on 6% fewer bytes than it was given. Nearly all were real losses: 1,900 of that front's resent segments proved needless, against 26,000 fast resends and 10,000 time-outs.
  A time-out costs 200 ms, and doubles. After the backfill the median append took 30 ms and the slowest 1% about 250, and lag's p99 was 0.8 s in a good second and up to 3.9 in a bad one.
  We think that our own bursts cause it. A front sends about 85 MB a second, nearly all to one client machine, and [answers its crowd on one tick](answering-together.md). That is some 8 MB at once. Capping one front's link at 2.5 Gbit/s didn't stop its losses.
  The next thing to try is a phase for each view, or replies paced by bytes. Both trade against the CPU that the tick saves, and only real links can judge them.
- **Seconds 9 to 12 had appends of 2 s,** as the first ranges all reached the fronts, and the host took 40% of one.
- **A store compiles for longer than it works:** 6.6 s against 4.1, since it has only 350,000 events. Nothing was sealed in the first 6 s. A real migration is thirty times as long.
- **Cutovers are a third of the clock,** and don't shrink with more machines. At this rate the stand-in would take about 50 s on 900, or 6 million events a second. That is reckoned, and supposes that key shards and keepers bear three times as much.

## The curve

**300 machines took 82.8 s and 12 took 70.8, which is 86% of linear. But 683 appends were retried.** Both ran at once, with `5073e152d`, and the hosts took 16% and 15%. The 12 were slower than [last time's](the-rack-before-0.4.0.md#the-curve) 64 s, against which it would be 77%.

- **The tail is gone.** 99% was verified after 65 s, and the rest took 7 more, where it took 27.
- **Every retry followed a change of leader.** Before, a third came from leaders that stayed, so holding appends seems to have cured those.
- **They began in the storm.** Seven seconds into it, nine nodes had had no renewal of their lease for 3.5 s, called themselves unfit, and handed over. Three of them and one other were then found slow. Each partition came back within half a minute, for a second retry.
  A lease is renewed only for a node that has applied the erasures, and these machines were 93% busy, so they were probably still applying them. We didn't confirm that. Their leases had 1.5 s left, so we kept the handover.

## A zone and ten machines

The load was the third's, with [a cluster's own time limits](../docs/clients.md#leaving-and-failing-over) for clients, at `5073e152d`. **No rule was broken, and the migration ended after 183 s.** No disk that was left had any plaintext.

| second | | appends |
|---|---|---|
| 7 to 10 | A zone is cut off: 3 fronts, 72 stores, 2 key shards, and the leaders of the keepers and the controller. | Stores led by second 11, and the keepers had a leader at 12.3. Requests to all twelve fronts timed out meanwhile. The median append waited 3 s, **and the last 16.** |
| 27 to 32 | One front and nine stores of another zone are destroyed. | Partitions with a replica in the cut zone too had no majority until it returned. |
| 42 to 46 | The zone returns. | Those had leaders by 47.4. **Two took no append until seconds 85 and 95, a gap of 68 s.** |
| 51 to 163 | `node remove` for the ten, and then `copy write-off` | The front's 24 partitions were rebuilt one by one on other fronts. |

Producers retried 27,256 records.

- **A one-core store can't stand in for a front before 300 consumers.** Both of those partitions were led by one store, whose core had no idle moment for 50 s, and whose host took a fifth. It was sealing, compiling the code that serves clients, and sending replicas to be rebuilt.
  Its producer's first request came 28 s after the election, and timed out. We don't know why it came so late. It may be that logins outlasted the clients' 1.5 to 3 s and began again. The 16 s of the zone's cut are probably the same thing.
  Options: give stores two cores; have a store that leads take no tasks; or put two fronts in each group, which doubles their disks. None has been tried.
- **With one front dead, `sealed` cutovers took 0.75 to 1.1 s each,** or 102 s in all. They now [pass a node that is known to be absent](a-cutover-past-the-stores.md), which has run only in the simulator.
- **Eight of ten `node remove` commands that ran at once ended with "There is no file",** after removing their node. Each had read the folder while another renamed a file. That is fixed.

On one machine, killing all three fronts of six stores stopped appends for up to 11 s, and broke no rule. A store was then destroyed and removed, and the migration ended.

## Twice the fronts

1. **Does the third pass every gate on 24 fronts and twelve client machines?** That halves each link's bursts, and needs no change to the code. One machine has no links to lose packets on.
2. **If so, does the whole stand-in pass on over 900 machines, at 5 million events a second?**

**It missed the gates on lag and retries twice, so 900 machines were again not tried.** Every event was read back right, and no plaintext was left. Both runs had `c0311228e`, on the same machines, in this order.

| | Linux's defaults | `net.ipv4.tcp_rto_min_us` 20,000, not 200,000 |
|---|---|---|
| **Seconds:** backfill and audit + cutover + retirement | **59:** 34.5 + 16.2 + 8.6 | **80:** 52.0 + 20.8 + 7.1 |
| Append p50; p99; slowest, ms | 81; 659; 11,731 | 91; 2,294; 5,407 |
| Tail lag p99, ms | 3,391 | 5,046 |
| Records retried | 3,047 | 2,404 |
| Hosts took in the backfill: of the median front; the worst front; the worst key shard | 16; 56; 33% | 18; 51; 57% |
| Segments that the median front sent again each second; of those, needlessly | 121; 8 | 269; 103 |
| Its time-outs each second | 10 | 20 |
| Seconds after the backfill whose lag p99 was over 1 s | 10 of 25 | 0 of 28 |

| % of the log machines' cores, until 90% was sealed | computing | sending | kernel, other programs | on disk | host | waiting for others, replies or work |
|---|---|---|---|---|---|---|
| First run | 38 | 6 | 14 | 1 | 12 | 28 |
| Second run | 29 | 5 | 12 | 1 | 14 | 38 |

- **One front was found slow in both runs, and that caused the retries.** It was the same machine, which lost 12 to 13% of its probes. It handed its twelve partitions to stores, and had them back after 16 s. The slowest appends and deliveries of the first run began a few seconds before that.
  One store's core was then full, and it finished 22 to 25 s after the median. So **more fronts make a run more likely to meet a sick one,** and [a one-core store can't stand in](#a-zone-and-ten-machines). We should have left that machine out of the second run, but read its log only afterwards.
- **Twice the fronts didn't stop the losses.** Each resent fewer than last time's 200 to 700 segments a second, with half the load, and the median front was 41% idle. Clients and key shards resent next to nothing that was needed. Spreading a crowd's answers is still untried.
- **A shorter time-out seems to cure the lag that losses cause,** by the last row, which is one run of each. It is not advised: the run as a whole was slower. Nothing was sealed for 16 s, against 7, while the host took 60% of a key-shard machine, and we can't tell that from the setting's own harm.

The hosts were busier than for twelve fronts, where they took 7%, so these runs don't show that 24 are worse. What we would try next is two fronts in each group, so that a sick front hands over to a front.
