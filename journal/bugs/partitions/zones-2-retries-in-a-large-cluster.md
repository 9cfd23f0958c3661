# zones-2: on hundreds of small nodes, producers retry

**Found by** the benchmark, on [300 machines](../../the-curve-at-300.md) and on [1,000 processes](../../a-thousand-processes.md), run by the maintainer (a model).

**How it showed.** 400, 355 and 130 appends were sent again, most after `NOT_LEADER_OR_FOLLOWER`. Nothing was lost or stored twice.

**Cause.** A node that is far slower than its peers hands its partitions over, and gets them back after a rest. A Kafka producer learns of each move only from a refusal. Nodes were that slow for two reasons.

1. **We overloaded consumer groups' coordinators.** A new group's coordinator asked every partition's leader where it ends (`GroupStarts`). In a migration, every node also asked the coordinator for its commits every 2 s (`RecentCommits`).
   Each is a TLS handshake with every node, of about 8 ms, which is 5 s of a core at 300 nodes. It fits the 600 more sockets that those nodes had. A coordinator that is found slow passes its shard on, and the load with it, which fits all three replicas having been found slow.
2. **Some machines are slow.** 26 of the 300 were over 97% busy throughout, with a fifth of their core taken by the host.

| option | verdict |
|---|---|
| Pass the commits down the metadata's relay tree | No. A relay may have no Kafka listener, and the first 32 nodes are already the busiest. |
| Have some nodes keep a copy of all commits | No. Each copy is groups × partitions, and an answer could be older than its question. |
| A deputy for each 16 ids, which gathers its neighbours' questions for a second, and passes on those about their partitions' ends | **Chosen,** above 32 log nodes. It keeps nothing. A node asks directly if its deputy has been no use for 7 s, or 3 s for an end. |
| Let a slow node keep its partitions during a migration | No. [Their appends would wait](../../slow-machines.md) for as long as it is slow, to save one retry. |
| Let the old leader forward appends | Not built. Clients take a leader's name only with a refusal, so appends would go on through the slow machine for up to five minutes. |

**Fix.** For those questions a coordinator now deals with 3 nodes of 40, and so with 19 of 300. **The bug is still open.** In [the next run on 300](../../the-rack-before-0.4.0.md#the-curve), one coordinator was found slow and not nine, but 1,069 appends were retried.
Two thirds of the batches followed slow machines' handovers. The rest were refused by leaders that stayed, so the cause above is not the only one.
With appends held, [a third run](../../stores-on-real-machines.md#the-curve) retried 683, all after handovers that a storm of erasures began. With 12 fronts and 288 stores, one run of two retried none.

**The storm's share.** Three ways for a slow node to lose its lease were later [shown in the simulator, and fixed](../../storms-and-slow-nodes.md#leases). Which of them those machines met is not known. A handover for mere slowness still costs a retry.

**Tests.** `DeputiesTest`. `SlowHandoverTest` shows that a handover costs one retry, and stores each event once. Its other case asks for no retry, and is expected to fail. [Holding appends](../../holding-late-appends.md) is meant for the other third.

**Cost.** In a large cluster a stalled consumer is reported up to 2 s later. While a deputy is silent, a new group starts 3 s later.
