# storm-26: a controller stopped when a recovery overruled the copy that it was making

**Found by** the simulation, in `system` seed 101001574 at 5e58a7fd.

**How it showed.** Two controllers were started on empty disks, and the metadata was recovered from the third. One of the two stopped, saying to start it again.

**Cause.** It had a snapshot that was ahead of its log, which can't be compared with a recovered leader's entries, so the replica must be emptied. The fix of [known-13](../partitions/known-13-smaller-faults.md) does that without a restart only for the replicas that `ReplicaKeeper` has open. A node opens the controller's replica before it has any placement, and `ReplicaKeeper` was made only once the node had joined. So a recovered leader that reached it first stopped it.

**Fix.** `ReplicaKeeper` is made before the controller is opened, and follows the placements only from the joining. It reopens the controller in the same one-at-a-time passes as the others, so that no deletion runs beside it.

| weighed | why not |
|---|---|
| Leave the replica idle until the node has joined | An empty node needs the controller to join, and a lone voter that restarts needs that replica's consent. |
| Have `ControllerSeat` reopen it | `ReplicaKeeper` may be deleting the same folder. |

The ledger's replica still stops its keeper, whose state can't be made twice in one process.

**Test.** `ControllerRecoveryTest.aControllerThatARecoveryOverrulesAsItStartsIsCopiedAfreshWhileItsNodeRunsOn`, which stopped the node with the same message. It replaces the test of that seed, whose run changes with almost any commit.

**Cost.** None.
