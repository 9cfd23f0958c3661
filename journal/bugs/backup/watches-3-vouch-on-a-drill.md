# watches-3: in a secure drill, a removed administrator ran `node vouch` on a node that was cut off

**Found by** the tester of the fixes to the core (a model).

**How it showed.** An administrator of a drill was removed while one node was frozen. That node was restarted while everything else was frozen, and took their `node vouch`.

**Cause.** The fix of tally-1 asks half of the keepers that hold the cluster's metadata. None holds a drill's, and half of none passed.

**Fix.** A drill's node that has no lease refuses `node vouch` and `cluster recover`.

**Test.** `DrillTest.theKeepersCannotStandInForItsLeaseAsTheyHaveNoneOfItsMetadata`.

**Cost.** A secure drill that has lost its controller needs the keepers to have a leader, or must be restored again.
