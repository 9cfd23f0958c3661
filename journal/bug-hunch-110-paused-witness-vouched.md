# hunch-110: a witness whose clock had stood still vouched for an old disk

**Found by** a reader of the code (a model). The simulator then showed it.

**How it showed.** A witness was paused with its clock stopped, and a node's disk was copied. The node committed more and was put back to the copy. The witness woke and vouched for it, and the group elected a leader that lacked acknowledged entries.

**Cause.** A node that starts within 2 s of its last report needs no proof of how its run ended, and no word from its peers. Those 2 s went by the witness's clock.

**Fix.** Without such proof, the node's own wall clock must agree that under 2 s have passed. Otherwise its peers must answer, as after any power cut. Always asking for the proof was tried first, and stopped a group whose replicas had only been power-cycled beside a lost leader.

**Still open.** An image of a cleanly stopped node has the proof. But any later run was heard by most witnesses, one of which must answer. That fails only with two witnesses, which a restored cluster has before its takeover. Comparing clocks would not do there: over a long stop, a pause hides in their drift, and a jump of the wall clock would stall a sound group. `witnessWhoseClockStoodStillDoesNotVouchForAnImageFromACleanStop` is expected to fail.

**Test.** `WitnessTest.witnessWhoseClockStoodStillDoesNotTakeAnImageForADiskThatHasJustStopped`.

**Cost.** One optional field in each report.
