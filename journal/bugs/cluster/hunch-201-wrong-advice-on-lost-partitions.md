# hunch-201: two pieces of advice on lost partitions were out of date

**Found by** a checker of the manual (a model), who followed four rows of "More is lost" on real processes.

| how it showed | cause | fix |
|---|---|---|
| For all three of a partition's replicas, the manual seemed to prescribe `partition recover-all`, which can't bring such a partition back. | The row said "the same", meaning a takeover, and the row for [rows-9](rows-9-shard-of-groups-lost.md) had been put between the two. | The row names the takeover. |
| `partition recover` said that a returning node would stop once. | That halt ended with [known-13](../partitions/known-13-smaller-faults.md). | It says that the node discards those events. |

**The run.** A secure cluster had three log nodes, three more for the controller and key shards, and four keepers, with no load. Its stream had finished its backfill. One person had been erased, one was held with a request waiting, and a grant had been revoked.
Two log nodes lost their disks, and `partition recover` brought back every event and the group's commit. Then all three did: `recover-all` began the groups' shards again, and the stream was deleted.
The erasure, the hold and the revocation stood throughout. The kept request ran at the release, and finished once the lost disks were written off.

**Test.** None, as only words changed.

**Cost.** None.
