# stewards-3: `node remove` took a zone's last running node if the zone also had a dead one

**Found by** the tester of the fixes to takeovers and placement (a model).

**How it showed.** With both nodes removed, 18 groups had two replicas in one zone.

**Cause.** [lenders-6](lenders-6-last-node-of-a-zone.md)'s guard counted the dead node as keeping the zone.

**Fix.** Only running nodes count: those that report, or else answer a call.

Going by reports alone refused a drain just after its replacement had joined. So did having the controller wait for the report of a node that had just enrolled, since its own image of the metadata may not show that yet.

**Test.** `RedundancyTest.aDeadNodeDoesNotStandInForItsZonesLastRunningOne` and `aNodeIsDrainedAsSoonAsItsZoneHasAnother`.

**Cost.** While a node is cut off, those commands take a second longer.
