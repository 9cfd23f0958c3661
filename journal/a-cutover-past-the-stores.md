# A cutover that skips the stores

## The problem

On [300 machines](stores-on-real-machines.md), 302 cutovers took 49 s of a 106 s run. A `sealed` one may return only when no node can still open events for that consumer, so it waited for every log node's word.
That took 83 ms at best and 240 to 390 on average: the slowest of 300 busy machines, two relays away. 288 of them were stores, which served nobody.

## Options

| option | verdict |
|---|---|
| Hand the change to every node at once, as [small clusters do](a-cutover-in-one-round-trip.md) | No. It still waits for the slowest, and one node sends 900 calls. |
| A store marks itself in the metadata before it serves | No. Fail-over would then need the controller, which a lost zone may take too. |
| Fronts say which partitions they lead, and a new leader refreshes its metadata first | No. It is a second proof beside leases, with its own races. |
| Stores take every lease on the metadata from the keepers | No. Logins, the admin API, compaction and appends would all change. |
| **A store opens events only on a lease from the keepers, and asks for one only while it leads** | **Chosen.** |

## Why it is safe

Keepers already note whom they have given a lease, for nodes that are marked absent. The cutover first has all keepers save the change, and then asks which stores have had no lease for 5.5 s. It hands the change to the others.
A lease needs half of the keepers and a store is skipped only on the word of more than half, so a later lease comes with the change. A keeper that has just started counts every store as leased.
A node behaves as a store if its settings or its metadata say so, since the cluster may learn that it is one before it does.

Only fetches ask for this lease (`Metadata.knowsOfCutovers`). Every other change still waits for all log nodes.

A log node that is marked absent, and has been outlasted once, also has no lease but the keepers'. So it is skipped in the same way. Before, one dead front sent every cutover the slow way, at 0.75 to 1.1 s.

## What it gave

| at 300 machines, one run each | before | after |
|---|---|---|
| Enforcing a `sealed` cutover: the mean of each hundred cutovers, ms | 389; 272; 241 | 85; 37; 42 |
| All cutovers, s | 49 | 14 |

The second run's hosts were quieter, and its commits took 12 to 18 ms against 20 to 32, so about 4 s of the 35 are not this change's. `StoreLeaseTest` cuts, restarts and hands over while it makes changes.

## What it costs

- A store that comes to lead opens events up to 100 ms and a round trip later, and opens none while half of the keepers are out of reach.
- A store asks the controller before it lists all topics, since a cutover no longer waits for it.

## What stands in the way

A silent keeper, controller or key shard still sends cutovers the slow way, as do more than 64 stores that lead. So a lost zone does. [The first three no longer do.](what-a-cutover-waits-for.md)
