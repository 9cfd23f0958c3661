# moorings-1, -2, -6, -7 and -8: placement counted dead nodes

**Found by** a tester (a model) who changed a cluster while it lost zones.

| id | how it showed | cause and fix | test |
|---|---|---|---|
| moorings-8 | A drain's zone was cut off for 30 s, and 20 groups got a majority in another. | "Draining and silent" passed for the operator's word. A drain now records that its node was down, and the node's return takes that back. | `ZonesTest.aDrainGivesNoZoneAMajorityWhenItsOwnIsThenCutOff`, `aNodeThatReturnsIsNoLongerGivenUp` |
| moorings-7 | The third zone's last node was drained beside a dead zone, and then into the second. | The refusal counts only running zones. A draining node that still has replicas keeps its zone among the three, whatever is lost later. | `aDeadZoneDoesNotPassForTheThird`, `aDrainWaitsIfTheZoneThatItCountedOnIsLostAndRemoved` |
| moorings-1 | Four moves to a dead zone stopped every rebuild. | They took every node's turns. A move with a silent replica now takes one only while a running replica is catching up. | `movesToAZoneThatIsLostAreUndone` |
| moorings-6 | Transactions' shards were placed on dead nodes. | They were planned as at the founding. They now go by the nodes' reports, as streams do. `recover-all` starts a stranded one empty, once its silent nodes have been drained. | `TransactionShardsTest`, `aShardThatWasPlacedOnDeadNodesStartsEmptyOnceTheyAreGivenUp` |
| moorings-2 | `rebuild-waiting` was not raised in the manual's layout. | It needed a spare node. Any lost replica with no taker now raises it. | `aZoneWithNoSpareAnywhereIsAwaitedAloud` |

**Rejected.** A placement doesn't say which replica is its newcomer, so "no move whose target is silent" can't be told from it. Counting no move that has any silent replica would leave a drain unpaced while a zone is down.

**Cost.** A node that is lost during its drain must be drained again. Until the cluster's switch the old rule holds, since a cluster with a dead node can't switch. While a zone is down, a few more moves than two can start on a node, in the second before their copying is reported. The first transactional producer costs one more call to the controller.
