# stewards-3: `node remove` took a zone's last running node if the zone also had a dead one

**Found by** the tester of the fixes to takeovers and placement (a model).

**How it showed.** With both nodes removed, 18 groups had two replicas in one zone.

**Cause.** [lenders-6](lenders-6-last-node-of-a-zone.md)'s guard counted the dead node as keeping the zone.

**Fix.** Only a running one does.

**Test.** `RedundancyTest.aDeadNodeDoesNotStandInForItsZonesLastRunningOne`.

**Cost.** None.
