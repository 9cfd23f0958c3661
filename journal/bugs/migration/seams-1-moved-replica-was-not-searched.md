# seams-1: a replica that had moved away from a node that was down was not searched

**Found by** the fixer of [lead-8](lead-8-searches-missed-disks.md) (a model), from reading. A tester (a model) showed it in the simulator.

**How it showed.** A node went down with an event that had Ada's name in the clear. The others trimmed it, and the partition was moved off that node. After the search she was `erased`, and her name was still on its disk.
The guess was that the node must host another partition of the stream. It need not.

**Cause.** The search of deleted events asked only the partition's present hosts. The node's disk was not lost either, so it was not listed.

**Fix.** The search also asks every node whose disk has had part of the stream. One that is not a host answers once it has no folder for the partition, and its journal has none of it.

**Not taken.** Listing such disks as copies: a disk's copy ends only when the whole stream has left it, so one with another partition would hold erasures for ever. Recording each moved replica would need a new table, which earlier releases did not fill.

**Test.** `RemainsTest.aNodeThatKeepsAMovedReplicaHoldsErasuresUntilItHasDeletedIt`.

**Cost.** One more call to each such node, for each partition that has deleted events. A node of 0.3.0 that is not a host can't answer, so in a cluster with more nodes than replicas, such a search waits until it is upgraded, and `work-failing` names it.
A stopped upgrade has yet to switch while a node is down, so asking only after the switch would have left out the likeliest case.
