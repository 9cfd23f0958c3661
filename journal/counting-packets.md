# Rounds that follow packets

## The problem

On eleven six-core machines the live load alone kept 3.1 cores of each busy, half of that in the kernel. A node took only about 500 requests a second. Yet it sent 14,000 packets,
flushed its disk 1,900 times, and woke threads 15,000 times.

Each request named people in most key shards, and each question to a shard became a commit of its own, with its own packets and three syncs. [Rounds](rounds.md) began at 500 requests a second,
so they hardly applied. We had tuned them on three nodes, where a request fans out to little.

## Options

| option | verdict |
|---|---|
| Lower the number of requests at which rounds begin | Not built. On three nodes that would add latency and save little. |
| Pace every turn of the Raft loop | Release 0.1.0 did. An append crosses ten turns, and waited in each. |
| One connection for both directions, so that replies carry TCP's acknowledgements | Not built. The socket counters later showed that most segments are data. |
| Send entries to only one follower at once | Not built. That follower's every pause would be an append's. |
| Let the packets that the Raft loop reads choose the round, and space out only proposals and syncs | Built. An append meets four such waits, of up to 2 ms. |

A turn also flushes each socket once, and news of a commit waits for the next packet while a peer is busy. Netty's leak detector, which was a hundredth of the profile, is off.

## What it gave

The live load alone on the rack, for the mean server. These are one run each, at `dcb69a0e` and `24a0c76d`. The second also has cheaper fetches, so the table shows the append's own threads apart.

| | before | after |
|---|---|---|
| Cores busy on the machine | 3.1 | 2.2 |
| The Raft loop, disk threads and producers' thread, in cores | 0.53, 0.30, 0.18 | 0.34, 0.16, 0.12 |
| Their wake-ups a second | 9,400 | 4,700 |
| Disk flushes a second | 1,909 | 458 |
| Packets sent a second, fetches included | 14,100 | 9,500 |
| **Median append, ms** (after is from a later run) | **14** | **27** |

**The price is latency when there are cores to spare.** During the migration the median did not move: 66 ms before, and 62 and 53 after. Appends then mostly wait for cores.

About half of the packets that are left are questions to shards and their answers, ten of each a round. Only longer rounds or fewer misses would cut those.

On three nodes, [`bench appends`](second-release-figures.md#small-appends) went from 0.76 and 0.86 of 0.1.0's CPU to 0.57 and 0.61, and from 0.67 and 0.84 of its p99 to 0.59 and 0.50. The earlier runs had a busier host.

## Who is left out

A producer that fills its batches may be limited by its five requests in flight, and a longer round would cut its rate. So a thread whose requests are mostly over 12 KiB keeps the short rounds.
A client that sends one small request at a time, beside others, does wait for the round.

## What failed

We scaled the limit of 2,000 packets by the node's cores, for [small machines](chatter-on-two-cores.md). Side by side, `small` took 46.0 s with that and 45.9 without. It would also have given
16 ms rounds to any modest load on a laptop, so we dropped it.

## The runs behind those ratios

These are three runs of each in turn shortly before `1452213c`, with `--server-cores 11 --warm-up 16 --seconds 7`. The two clients ran side by side, each on 16 cores of an otherwise idle AMD EPYC virtual machine.
Kafka's rows are from earlier runs of the same command, whose host was often short of cores.

| | server CPU-µs an event | p50, ms | p99, ms |
|---|---|---|---|
| librdkafka, 0.1.0 | 169, 181, 191 | 40, 21, 22 | 1,565, 74, 65 |
| librdkafka, Shredlog | 113, 100, 103 | 27, 24, 26 | 52, 44, 44 |
| librdkafka, `kafka`, which fell behind | 116, 302, 143 | 1,294, 4,325, 1,237 | 5,800, 9,175, 4,653 |
| Java, 0.1.0 | 189, 149, 159 | 24, 18, 18 | 66, 71, 57 |
| Java, Shredlog | 114, 92, 97 | 19, 18, 18 | 35, 33, 33 |
| Java, `kafka` | 272, 256, 309 | 20, 29, 7 | 93, 65, 17 |
