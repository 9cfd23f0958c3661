# Fronts and stores

## The problem

A migration is faster on more machines, but every log node also led partitions, and every consumer polls every leader. 300 consumers and 900 leaders would make 270,000 connections, and 1.35 million fetches a second of two events each.
On twelve one-core leaders, going from 30 consumers to 300 [tripled the job's time](the-curve-at-300.md). Each leader also asks the keepers the time, so at 1,000 nodes an append waited up to 50 ms for its turn to ask.

## Options

| option | verdict |
|---|---|
| Proxies that gather fetches | No. They would hold opened events, and so need leases and tombstones as a leader does. |
| Fewer partitions, and nodes with no replica [borrow work](lending-cores.md) | No. Every lent range crosses its owner's link twice. |
| A role `store`, and exactly one front and two stores in each group | No. It needs a special case for each shortage: no front in a zone, too few stores, a full front. With one store, that store would hold everything. |
| Stores never campaign | No. A partition would stop with its front. |
| Stores campaign later than fronts | No. The usual election follows the loss of a partition's only front, so it would only slow fail-over. |
| A rank for each node | **Chosen.** |

## The rule

`LeadRank` puts fronts before stores. `Planner` already chose by zone, and then by the fewest replicas. Between those it now asks how low the group's lowest rank would be. So the first replica goes to a front, and the others to whoever holds least, which is stores once the fronts hold more.
The same comparison rebuilds, drains and evens, so none of those has a case for stores. A leader hands over to a replica of a lower rank that is fit and in sync. Raft's elections are unchanged.

| a store meets | and |
|---|---|
| Coordinators of groups and transactions, key shards, the controller | Their shards keep off stores, if a front of that zone can take them. Their number follows the fronts'. |
| A front's stop or slowness | The front hands over to another front if the group has one, and else to a store. |
| A front's loss | Stores lead at once. After 90 s another front of that zone takes the replica. If there is none, a store does, and a front of another zone then replaces the store there. |
| The loss of every front | Stores lead every partition. Groups' coordinators are gone, as after any loss of all three replicas. |
| Evening bytes | Fronts exchange only with fronts. |
| Being judged slow | A front's figures are held against other fronts' where it shares groups with any. Its stores are far less busy. |
| Recovery and takeover | Neither looks at ranks. The recovered leader hands over as any other. An heir has its own inventory. |
| A live upgrade | 0.5.0 would drop the mark from a row that it rewrote, so no node is a store before the switch. |
| Relays and stand-ins, which go by the lowest ids | `cluster init` numbers stores last. Stand-ins at first compared ids as text, so store 100 drove migrations. |
| Kafka's metadata | Above 32 nodes it lists the fronts, the stores that lead any group, and one store of each zone. librdkafka starts a thread for each broker, and clients forget those that an answer leaves out. |

## Who seals

One store seals a range, and the other audits it. The leader decides that, as it gives out tasks: its front gets audits that have waited 5 s, repeats of overdue tasks, and the audit of live events.
A flat ban would stall a partition whose stores replicate but do no work, so the front seals once no store has asked for 10 s, or each has just failed. A group with one store, or a backfill under a rate limit, works as before.

## Pacing

Clock checks and calls for leaders were spaced by the number of nodes. They are now spaced by the number of nodes of the same rank or a lower one. With 36 fronts, 19 other nodes and 864 stores, a front waits 2.7 ms between rounds, where it waited 46.
Counting the nodes that really lead would have needed the controller's table of leaders, which is missing just when many stores lead. Those keep the slow pace, so the keepers get 40,000 rounds a second at worst.

## What has run

`testing/scenarios/run scale 300 20000 12` took 12 fronts and 288 stores through a whole migration. When a tenth of them were killed, every group had a leader in 0.8 s, and their replicas were rebuilt 38 s after the wait of 90.
The simulator's machines are endlessly fast, and it has no Kafka clients, so that shows no gain. An idle front handled 2,800 messages a second, of which 1,100 were probes of health.

On one machine, three fronts and four stores passed every check of `bench main-job --faults` with 300,000 events, while a front was killed and started again in mid-backfill.

## What is left

- Fronts hold a third of all bytes, and receive every sealed range. At 5 million events a second that is about 46 MB a second for each of 36. `migrate plan` counts both.
- Fronts are evened only within a zone, since a move changes one replica at a time.
- The sizes in the manual are reckoned from the stand-in. [On 300 machines](stores-on-real-machines.md) the fronts needed more, and a one-core store was too small to lead.
- `migrate plan` at first counted only the nodes' own threads: 210 µs an append with 300 consumers, or 72 cores for the stand-in's load. In [its cutovers](where-the-stand-ins-time-goes.md#after-the-cheaper-live-load), with nothing else to do, 144 cores were 59% busy, which is 560 µs. The plan now uses that. How it divides between appends and consumers is the old guess.
