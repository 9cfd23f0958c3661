# Leaving room for appends

## Problem

On `rack`, appends took 66 ms at the median during a migration, against 0.1.0's 30, with the machines 81% busy. We suspected queues in the network, and the throttle. In the first run with
the scheduler's counters, the disk, Raft and Kafka threads each waited for a core twice as long as they ran, while 0.76 of six cores was idle.

All runs on real machines below are single ones, of 40 or 60 million events, and other changes landed between them. Only the comparison within one run isolates anything.

## Idle threads

A small C program woke nine threads at random, beside busy ones, on four cores. These are the mean microseconds from a timer to running.

| busy threads | none | 2 | 3 | 4 |
|---|---|---|---|---|
| At nice 10 | 111 | 380 | 1,202 | 31 |
| `SCHED_IDLE` | 114 | 129 | 116 | 59 |

So nice threads on *some* cores are the worst case: the urgent ones crowd onto the rest. Our throttle gave way by parking threads, which made exactly that case. Shorter or longer turns, nice 19 and `sched_yield`
were tried only with every core taken, and none was better at the median.

We had [rejected `SCHED_IDLE`](collection-pauses.md) because a starved thread holds up a safepoint. `BulkPool` now has both kinds of thread. It uses the idle ones once it has been getting a fifth
of the cores, and leaves them when it gets under a tenth. Its limit counts CPU time, and all threads rest alike.

| | idle threads | nice threads |
|---|---|---|
| `rack`, switched every 4 s in one run: the median second's p50; p99, ms | 60; 197 | 75; 175 |
| Seven servers and their clients on four cores: p50, ms, in two runs | 24, 18 | 33, 32 |
| The same: longest wait for a safepoint, ms | 73, 261 | 35, 60 |
| The same: seconds | 32.0, 26.4 | 28.5, 25.7 |

**Choice.** Idle threads where a node has its machine, and nice ones under `local start`. On `rack` the longest safepoint stayed near 50 ms. The gain is a fifth of the median and nothing of the p99, where the model had suggested far more.

## Bytes on the way

Connections that carried range files had 1 to 1.7 MB unacknowledged, though they used BBR. Their round trip was 10 to 20 ms, against 1.3 at best, and every other connection between the same two machines shared the delay.

| option | |
|---|---|
| A window of parts in `Downloads`, steered by delay | Not built. Smaller parts mean more calls and wake-ups, and a part's time includes the peer's disk. |
| Socket buffers of 128 KiB, if the peer is under 4 ms away | Chosen. It costs no call, and a distant peer keeps Linux's own sizing. |

Through a link held to 800 Mbit/s, those buffers took a ping from 3.3 ms to 1.7 under CUBIC, and from 2.1 to 1.7 under BBR, at the same throughput. On `rack` the ping's 90th percentile went from 13 to 10 ms. The appends' median did not move,
and idle time rose from 0.63 to 0.86 cores in a noisy run, so the bound may cost something.

## The throttle

It is still the one mechanism that reacts to appends. An append's time at its leader includes its followers and key shards, so a slow one slows every leader's share, and not only its own node's. It can't see a request that waits in a client.

It had a bug. Half a second without an append set the latency that it had learnt to nothing, for good unless it went idle or down to its floor. That now fades over seconds.

**A lower latency was not held.** With 40 ms in place of 80, a full run took 75.7 s against 74.0, the mean share was 0.92, and the median append stayed near 75 ms. The latency that nodes had learnt as not the migration's was 53 ms at the
median, against 21 in the other run. The throttle learns at its floor, and whenever its node has no task, though other nodes may be at full speed then. We did not find out which of the two it was. It then allows half as much again as it sees. So the price of
a lower latency is still unknown, and 80 ms could give way in the same manner, up to the limit of 150. It now learns only after 3 s with no task, or 2 s at its floor. We did not repeat the 40 ms trial.

At full size the backfill's median second has appends of 77 ms at the median and 182 at the 99th percentile, against 0.1.0's 33 and 102. The aim is missed.

## Ranking the other threads

At `machine` size, 0.3.0's throttle stood at 6 to 20% while three cores idled. A prototype made serving and the compilers nicer, and background threads idle, once the backfill began. Beside other prototypes it took the median append from 151 ms to 65, and the throttle opened.

`-Dshredlog.rank-threads=true` does nearly the same from the start, since a thread can't take back its niceness. We could try it only on five shared cores, with threads sized for four on each node, 600,000 events and 6,000 appends a second.
The compilers were short of cores throughout, which is the worst case for it. Cells are seconds; p50/p99 in ms.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| Ranked | 28.6; 130/1,044 | 22.2; 81/786 | 19.5; 52/578 |
| Not ranked | 21.8; 65/995 | 19.4; 56/799 | Spoilt by another cluster |

So it is off until it has been timed at `machine` size. If only the cold start suffers there, rank the threads when heavy background work first begins. The throttle is unchanged.

## What an append waits for at the peak

We put timers on each stage at half of `machine` size: eight server cores, 70,000 appends a second and 200 consumers. While history was being sealed, the median append took 80 ms in the server, and its keys 71 if it asked a shard.
A shard's commit took 19 ms, the keepers' 10 and the partition's 18, around syncs of 2. Raft loops waited for a core 3.5 times as long as they ran, even with the throttle at its floor.

We then switched four things at a time on and off, each second, in three backfills with the throttle open, and fitted their effects over 49 to 67 seconds. Standard errors are 7 to 12% for times, and 0.1 cores for background work.

| change | median append: in the server; at the client | cores for background work |
|---|---|---|
| Rounds of 16 ms for large requests too | +1%; 0% | 0.00 |
| 16 questions in flight to a shard, not 4 | 0%; -3% | -0.10 |
| 6 ms between batches of proposals and syncs | -1%; -5% | +0.01 |
| Up to 20 ms between readings of the keepers' clocks | 0%; +8% | +0.10 |
| Shorter turns for the Raft loop; ordinary ones; ordinary ones for sealing appends | 0%, +2% and 0% in the server | -0.05, 0.00 and +0.01 |
| All but the Raft, disk, control and collector's threads nicer by 5 | -28%; -4% | -0.03 |
| The same, sparing those that seal appends | -15%; +8% | -0.15 |
| Background work in the idle class | -29% in the server | **-0.75 of 2.3** |
| The optimising compiler at nice 8 | -14% in the server | +0.19, by compiling later |

None was kept. We had expected rounds to save CPU, and priorities to reach the client. Quicker commits only become more frequent: in the sixth row, Raft loops and keepers took 0.23 cores more.
The idle class explains why ranked threads lowered the rate. A second is too short to price the last row.

## Idle cores, and the start

On the stand-in, throttled machines were 27 to 30% idle. So we let the latency that is held rise to 250 ms as the idle share of a node's cores goes from 3 to 12%.

| half size, 4 million events, one run each | seconds to seal | the median second's p50; p99, ms | worst lag in the first 3 s |
|---|---|---|---|
| The throttle as it was | 45 | 143; 301 | 750, from its floor |
| Wide open | 33 | 140; 365 | 1,171 |
| With that rule, in a later build | 37 | 130; 313 | 1,196 |

At full size, in turn with a build that lacked it and [shared records](recording-new-keys.md#sharing-commits), it scored 8,325, 8,975 and 9,383 against 10,540, 7,572 and 11,806. Its median appends were 319, 254 and 274 ms against 132, 221 and 120.
That machine's disk was the limit, which leaves cores idle too. 90e4e2b8 counted idle cores only while syncs took under 15 ms, which we did not time. The commit "Hold the same latency beside idle cores again" took the rule out.

A throttle that stood open when the backfill began let lag pass 1 s before it could react. A node whose appends already take over 40 ms now starts with half of its idle cores, under the ceiling that small nodes have.
With that and [shorter pauses](what-a-storm-stalls.md), among other changes, two runs at half size sealed in 34 and 35 s. Their worst lag in the first 3 s was 762 and 1,073 ms, and in the storm 918 and 860, where the table's runs had 1,384, 1,270 and 1,499.
After the first of them we killed a log node under the same load, and the longest append took 1,958 ms.

## Wrong guesses

- We thought the throttle was starving `small`. Its log showed the whole share in every line that we read, before and after. `small` took 49 s before and 52 s after on one pair of cores, and 59 and 69 s after on another pair.
- We expected idle threads, and then the window, each to bring the median back. On the live load alone, idle threads spinning on every core took it from 27 to 37 ms, and 100 MB a second of plain TCP from 27 to 32. Neither explains 70.
  What is left is the migration's work at ordinary priority: files, their sockets, key look-ups and the compiler, about one core in all. We have not tried moving it.
