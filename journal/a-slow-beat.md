# A slow beat beside a backfill

## The problem

The live load took half of the servers' cores during a backfill, and nearly as many at half the rate. This is a profile with kernel time, at 70,000 appends a second and 150 consumers on 8 cores.

| cores | threads | paid for each |
|---|---|---|
| 1.00 | Intake | Event and batch |
| 0.93 | Log nodes' Raft loops | Packet and wake-up, for two thirds of it |
| 0.65 | Fetches | Fetch and byte |
| 0.50 | Disk threads | Sync of the journal, for three fifths |
| 0.48 | Keepers' Raft loops | Tally and clock check |
| 0.75 | Timers, probes and the migration's calls, on all seven nodes | Second |

A keeper spent 180 µs on each wake-up. Most of its Java was optimised, so we put that down to cold caches. About 2 of the 4.4 cores were paid by the sync and the packet, and [longer rounds alone](gathering-when-wanted.md#longer-rounds-beside-a-backfill) had saved none of it.
A round's requests are sealed one after another, so its commits were spread over many gaps of 2 ms, each with its own packets, syncs and tally.

## Options

Settings took turns of 2 or 3 s through one backfill, by the wall clock, so that they met the same host. Each figure is the mean of one to four turns, and turns of one setting differ by about 0.3 cores. *Live* is the Raft loops, intake, disk and fetch threads. Compare only within a series.

| series | rounds; gap, ms | live cores | append p50, ms |
|---|---|---|---|
| 1: 80,000 a second, 10 cores | As before: 8; 2 at most | 4.45 | 34 |
| | 16; 4 | 3.93 | 36 |
| | That, and every Raft loop sleeps until the next 2 ms after each turn | 3.84 | 76 |
| | 32; 8, and it sleeps until the next 4 ms | 3.39 | 128 |
| 2: 80,000, 8 cores | As before | 3.63 | 36 |
| | 32; 4 | 3.51 | 67 |
| | That, with tallies 16 ms apart | 3.30 | 75 |
| | That, with answers 24 ms apart instead, so that producers fill their batches | 3.52 | 131 |
| | 32; 8 | 2.96 | 61 |
| | 64; 8 | 3.14 | 89 |
| 3: 90,000, 7 cores | As before | 3.44 | 83 |
| | 16; 8, with syncs half a gap after proposals | 3.01 | 76 |
| | 16; 16, the same | 2.96 | 104 |
| | That, with look-ups of keys gathered with the syncs | 2.75 | 106 |
| | That, with rounds of 32 | 2.66 | 108 |
| | **That, and work goes at once after an empty beat** | **2.74** | **76** |

**The gap is what counts, and the round hardly does.** But a follower got its entries just after each gap's end, so every step of an append waited a whole gap. With syncs half a gap after proposals, a gap of 16 ms costs the latency that one of 8 did, for half the syncs.

## When

It is for a node whose background work has tasks for half of its cores. A later answer would cut the rate of a producer that waits for each, or whose batches are full, so most requests must be from neither.
*Full* used to mean a request of over 12 KiB. The main job's requests are larger than that, with sixteen batches of 2 KiB, so they had never got rounds of over 8 ms. It is now the request's largest batch.

## What it gave

`bench main-job --size machine --events 3000000 --live-rate 80000 --consumers 120 --storm 100000 --server-cores 9`, beside other work on the machine's other cores and disk. Cores are means over the backfill. Every gate passed in all four runs.

| | before | the beat |
|---|---|---|
| Cores of appends, keys, fetches and disk threads | 4.10; 4.23 | 3.42; 3.28 |
| Append p50, ms | 28; 33 | 108; 88 |
| Append p99, ms | 406; 473 | 381; 444 |
| Lag p99, ms | 750; 958 | 688; 741 |
| A single erasure, p50, ms | 123; 117 | 255; 154 |
| The storm, s | 2.8; 3.2 | 3.6; 3.1 |
| Events a second for each core | 11,921; 10,717 | 9,773; 15,391 |

The host took 6% of the cores in the beat's first run, and none in the others. **The price is the median append, which triples while a backfill fills the cores.**

## On a slow disk

At full size, with [live blocks](live-blocks.md) too, three runs took 57 to 62 core-µs an event, of which appends had 11, keys 4.8 and the disk threads 2.5. The best run before had 66, 13.7, 5.7 and 3.3.
But the disk bound all three, and **the beat made its slow spells worse**. The median append there was 280 ms, where it had been 200 to 230, and lag was 800 to 1,300 ms. In quiet seconds lag rose from 290 ms to 400 or more.

Slow syncs gather work by themselves, and the cores are not what is short then. So while the journal's syncs take over 12 ms the beat ends, and slow appends lengthen no round either. That was not timed alone.

## What failed

- **A sleeping Raft loop** saved no wake-ups on the keepers, and doubled the latency.
- **Spacing the answers** can't reduce the batches below five for each round trip, which is the producers' window.
- **Reusing the warmest buffers first** showed no gain for appends that three turns could measure. Requests hold theirs while they wait for keys, so most are in use anyway. `Pool` has since become a stack.

## Where it does nothing

**With no backfill.** `bench appends --clients JAVA --server-cores 11 --warm-up 22 --seconds 10` gave a p50 and p99 of 18.6 and 43 ms at 196 CPU-µs an event, against 18.2 and 38 at 198 before. That is one run each on a busy machine. The aim of 8 and 20 ms is still missed.

**On two cores.** Two runs of `--size small` before and two after ran at once, on two cores each. Lag p99 was 4.8 and 3.2 s before, and 3.4 and 6.0 after. The live threads took 0.85 to 0.88 cores in all four.
There an append waits in run queues, and not for packets. In a fifth run's first 16 s of backfill:

| threads | cores | threads queued, on average |
|---|---|---|
| Log nodes' Raft loops, of which there are 3 | 0.16 | 2.0 |
| Keepers' Raft loops, of which there are 4, at nice 5 | 0.07 | 2.2 |
| Timers and calls that carry no event, on all seven nodes | 0.36 | 6.6 |
| Compilers | 0.25 | 7.1 |
| Background work and chores | 0.28 | 8.7 |

Each wake-up of a Raft loop waits 6 to 9 ms, and an append has about twenty. Young collections stop a node for 100 to 300 ms more. The one producer has five batches of 16 KiB on their way to each partition, which we reckon carries its rate only while an append takes under 400 ms. Past that it queues, and lag grows by seconds.

## What is left

At 110,000 appends a second and 200 consumers, in a backfill on 10 cores, in one profiled run:

| cores | threads | the largest parts |
|---|---|---|
| 1.0 | Intake | Writing blocks 0.22, sealing 0.13, keys 0.11, scanning 0.10, decompressing 0.08 |
| 0.87 | Fetches | Sockets, and then nothing large |
| 0.65 | Log nodes' Raft loops | Sockets 0.27, applying 0.12 |
| 0.29 | Disk threads | |
| 0.30 | Keepers' Raft loops | The tally's write and sync 0.08 |
| 0.8 | Timers and calls that carry no event | Some 2,000 a second, each cold |

Two designs were weighed and not built:

- **One entry for a connection's batches of a round.** Four of a producer's five batches are tiny. Joining them might save 0.3 cores and 7% of the bytes, but an entry would have to carry several sequences, through every path of retries and recovery.
- **One batch for each partition of a fetch's answer.** It would save under 1% of the bytes sent, and cost a copy. [An earlier page](compressed-fetches.md#a-codec-that-the-consumer-declares) has the rest.
