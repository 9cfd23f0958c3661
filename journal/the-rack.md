# Three times as much for each core: where we got to

## Problem

On `rack`, release 0.1.0 scored 9,095 events a second for each server core with key shards and keepers on machines of their own. The aim is 27,000, or 37 core-microseconds an event for everything.

## Layout first

We put every role on twelve six-core machines, and 0.1.0 scored 11,290. That is the only other layout tried, so a quarter of any gain over 9,095 is the layout's.

## The first result

`648fb376` scored 16,903, in one run on eleven other machines: 75 s of backfill, 8.3 of cutover and 6.0 of retirement, with appends at 66 ms (p50) and 420 (p99) against 0.1.0's 30 and 155. On one machine, three runs of each in turn gave 1.40 times. Machines were scarce, so
the two builds were never run in turn on the rack, no change was measured there by itself, and there is no profile of the final build. The figures below are the report's own counters.

| core-microseconds an event | 0.1.0 | now | we had budgeted |
|---|---|---|---|
| The servers' processes | 41 | 33 | 20 |
| The rest of the machines' busy time, mostly the network's tunnel | 22 | 15 | 13 |
| Idle | 26 | 11 | 4 |
| All | 89 | 59 | 37 |

- **The live load alone took 19.9 of the 66 cores** in the warm-up's second half, when the JVMs may still have been compiling. A half-size run of the earlier code took 7.2 of 36. So the live load may have become dearer. Compressed
  fetches, an unpaced Raft loop, the zeroed journal and health probes are the suspects. It would also explain why `small`, on two cores, is now slower than 0.1.0 and missed its lag gate.
- **Cutover and retirement took 14.3 s, and we had budgeted 4.** A cutover takes 7 ms on an idle cluster, but took 27 ms here.
- **Appends got slower**, though the throttle is meant to hold them near 80 ms. It sees only a node's own time for an append, and not the queues in the network, which the backfill now fills.

## Wrong guesses

- We expected templated blocks and a fused audit to halve an event's cost. Blocks cut its bytes by a fifth and no CPU, since the prototype's gain needed envelopes that 0.1.0's reader library can't open. The audit became stronger at the same cost.
- We took the throttle to be what left cores idle. With none at all the machines were still 60% busy, because [one connection is easily filled](filling-the-cores.md).

## Run by run

We then ran the newest build every ten minutes, at the full live load, with a profiler on three servers and probes of each machine's round trips, syncs and run queues. Each line is one run, and several changes came between most of them.
The first four had 11 servers and four client machines, and the rest had 12 and five. The last three were stopped before their final checks. Appends are the median second of the backfill.

| build | events | backfill + cutover + retirement, s | append p50; p99, ms | what bound it |
|---|---|---|---|---|
| `dcb69a0e` | 40M | 39 + 12.6 + 3.6 | 88; 257 | The live load alone took 3.1 of each server's 6 cores, half in the kernel: 14,000 packets each way and 1,900 flushes a second. |
| `24a0c76d` | 40M | 31 + 15.0 + 2.2 | 84; 299 | [Gathering](rounds.md) cut that to 2.2 cores, and raised the unloaded p50 from 14 to 27 ms. Background threads in the idle class left appends as they were. |
| `4631a0d2` | 40M | 32 + 12.2 + 2.0 | 79; 362 | Auditors made their own ciphertexts: 9 GB less was sent, for 0.3 more cores. It was reverted. The run missed the lag gate, with generators 158 ms late. |
| `622bc41e` | 40M | 35 + 20.7 + 2.7 | 78; 324 | The server that took the commands lost 11% of its CPU to its host, and one client machine was 84% busy. |
| `52a8ec9d` | 60M | 47 + 8.2 + 2.5 | 70; 176 | Slow machines were 90% busy and fast ones 70%. The last 7 s were audits, on a few nodes. |
| `27235969` | 100M | 63 + 7.8 + 3.2 | 77; 182 | The same. Freeing the old stream's cache at the first cutover stalled round trips for 100 ms. |
| The same, holding appends to 40 ms | 100M | 65 + 6.9 + 3.7 | 74; 253 | Nothing was gained: nodes had learnt 50 to 125 ms as their quiet latency, in mid-backfill. |
| The same as `27235969`, keeping that cache | 100M | 63 + 5.1 + 4.0 | 77; 200 | Kept. |

[The scored runs](the-rack-before-0.2.0.md#the-rack) followed. Their throttle learns only from a node that has long been quiet. 0.1.0 was slower on these machines than on its first twelve, so only runs in turn can be compared.

## Where the time goes

In the backfill at `27235969`, a server's six cores went to: sealing and auditing 1.7, the rest of the node 1.7, the tunnel and its kernel worker 0.8, the host 0.25, idle 0.9, and about 0.6 that no process was charged for.
The live load alone takes 2.1 of them. The score would need a backfill of 42 s where it takes 58 to 64, since another 9 s seals nothing. The benchmark's own messages to its checkers are 1.4 s of those.

We guessed wrong three more times.

- **We costed the tunnel by the byte.** It took 0.56 of a core for the live load, and 0.54 in a backfill that moved five times the bytes in fewer packets.
- **We blamed the servers for 50 ms cutovers.** They took 12 ms there. The director shared a machine with a quarter of the consumers and of the replay, and on its own machine it sees 12 to 19 ms. A fifth client machine likewise took about 150 ms off the p99.
  Neither is a gain in the product.
- **We blamed the background threads, and then the network, for slow appends.** Idle-class spinners on every core took the p50 only from 27 to 37 ms, and 100 MB a second of plain TCP to 32. In a backfill, the ordinary threads that also
  carry its files and keys wait for a core about 1.5 times as long as they run, and a ping takes 4 ms and not 2. That is our present guess.

## What to try next

1. Move the backfill's disk and network work off the threads and the priority that appends use.
2. Even out the end, where the last 5% takes a tenth of the backfill.
3. Warm the backfill's code. Its first two seconds seal next to nothing, with appends at 200 ms.
