# wharves-7: a front whose link really loses packets keeps its partitions

**Found by** the reviewer of changed tests (a model). [The fix of wharves-5](wharves-5-a-front-loses-probes-in-its-own-bursts.md) brought it.

**How it shows.** With 5% of its packets lost, a front used to lead nothing within 5 s. It now keeps whatever only stores could take, and raises `node-unfit`. The simulator's `SlowMachines` was changed to expect that, so for such a front it is less strict than it was.

**Cause.** Nothing tells a bad link's losses from those of the front's own answers to a crowd.

**The bug is still open.** The fix stays, since the old bug needed no fault and came back every half minute. Proposed: spare the stores only while the front is sending much, and then put the simulator's check back.

**Test.** `StoresTest.aFrontWhoseLinkLosesPacketsWithNoCrowdGivesWayToStores` is expected to fail.
