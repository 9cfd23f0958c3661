# An hour at peak load, and killed leaders

## The questions

[Brief leases](quick-fail-over.md) had been timed only at 2,000 appends a second.

1. **Does an hour at 150,000 appends a second, with 300 consumers and no fault, have no election?**
2. **At that load, do appends stop for a second at most when the leader of a partition, a key shard, the keepers or the controller is killed?**

The smallest cluster that carries the load is one machine of 32 cores with nothing else to do. The machine on which we build can't be spared for an hour.
It ran three log nodes, three key-shard nodes, three controllers and four keepers as separate processes on 16 cores, over TLS, and the clients on the other 16. **All shared one virtual disk,** to which they wrote 370 MB a second, of the 430 or so that such disks take.

```sh
shredlog bench failover --profile P --yes --people 3000000 --consumers 300 --retain-bytes 64000000 --seconds 3720
shredlog bench failover --profile P --yes --people 15000000 --consumers 300 --retain-bytes 80000000 --seconds 520   # the kills
```

Nobody was erased, and no migration ran.

## The hour

**The aim is missed. Leaders changed in one episode, when the disk stalled.** This is one run of 62 minutes and 560 million events, with the servers of `0a5b95602`. Nodes log each term after the first, and the partitions' terms at the end agreed: 32 in term 1, and 16 in term 3.

| seconds from the first, in the 13th minute | what happened | new terms |
|---|---|---|
| 0 | A read of one log node's disk had been blocked for 2 s. It called itself [unfit](../base/raft/README.md#unfit-nodes), and handed over. | 16 partitions, 2 group shards |
| 7 | One key-shard node had been found slow: its syncs took 403 ms, and its peers' 16. | 2 key shards |
| 13 to 15 | Both were well, and had their groups back. | The same 20 |

By their timing all 40 were handovers. The keepers and the controller kept their leaders, and nothing changed in the other 49 minutes.
The disk fell short at least nine more times, once with no append for 7.2 s, and the host took up to 59% of the cores. No leader changed then. The handover gained nothing here, since the other nodes had the same disk. Machines with a disk each have not been run for an hour.

| | |
|---|---|
| Append p50; p99 | 17; 2,621 ms |
| The p99 of the median 10 s | 87 ms. In 31 of 373 it was over a second. |
| Records retried, with `request.timeout.ms` 2,000 | 1.65 million |
| Tail lag p99 | 24 s |

**The run failed `once_and_in_order`, and its consumers read only 73% of what they should have.** The disk had room for about 25 s of the busiest partition. In the first minute, at least five of the eight consumers that read everything fell further behind than that, and were told that their offsets were out of range, as they should be.
We didn't find why they were so slow. The JVMs were cold, and the host took a quarter. The checker prints only a rule's first five cases, so this run and the next say nothing about P1. Every byte that arrived was right.

## The kills

**Nine of twelve kills stopped appends for under a second.** The build was `80ffa258d`. A process was killed every 42 s, and started again 8 s later. With 15 million people, nearly every request should have named a new one.

| the leader of | longest gap of any partition in the next 8 s, ms | until the last new leader, ms |
|---|---|---|
| 16 partitions | **2,034**; 821; 878 | 1,129; 643; 694 |
| Two key shards | 717; 678; 709 | 639; 654; 634 |
| The keepers | **2,400**; 233; under 200 | 2,360; 711; 676 |
| The controller | Under 200; 321; **1,402** | 671; 586; 1,046 |

- **The first partitions' election took the full second.** That node had been paused for 218 ms, 9 s before, so it had probably [gone back to the full lease](quick-fail-over.md#the-design). We didn't trace the other 0.9 s.
- **The other two misses came with a stall of the disk.** A third of the cores waited for it, and in the keepers' case syncs took 340 to 410 ms. Gaps of 0.6 s also came with no kill.
- **A returning log node costs more than a killed one.** In the 32 s after its start, when it takes its partitions back with cold code, the longest gaps were 1,585, 980 and 1,557 ms.

Four heavy consumers were again overtaken by retention, 19 s after the first kill. The machine was given back while the checker still waited for them, so the run has no report.

## What failed

A first try at the kills kept 45 s of events by time. The benchmark's events have made-up timestamps, so retention deleted them at once. We stopped it before any kill.
