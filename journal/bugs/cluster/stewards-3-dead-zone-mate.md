# stewards-3: `node remove` took a zone's last running node if the zone also had a dead one (open)

**Found by** the tester of the fixes to takeovers and placement (a model).

**How it showed.** With both nodes removed, 18 groups had two replicas in one zone.

**Cause.** [lenders-6](lenders-6-last-node-of-a-zone.md)'s guard counted the dead node as keeping the zone.

**Tried, and undone.** Counting only the nodes that are up also refused a drain just after its replacement had joined, which has yet to report then. `PlacementTest` caught that. The overview of health must first tell such a node from a dead one.

**Test.** `RedundancyTest.aDeadNodeDoesNotStandInForItsZonesLastRunningOne`, which is expected to fail.
