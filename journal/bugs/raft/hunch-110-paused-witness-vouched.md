# hunch-110: a witness whose clock had stood still vouched for an old disk

**Found by** a reader of the code (a model). The simulator then showed it.

**How it showed.** A witness was paused with its clock stopped, and a node's disk was copied. The node committed more and was put back to the copy. The witness woke and vouched for it, and the group elected a leader that lacked acknowledged entries.

**Cause.** A node that starts within 2 s of its last report needs no proof of how its run ended, and no word from its peers. Those 2 s went by the witness's clock.

**Fix.** Without such proof, the node's own wall clock must agree that under 2 s have passed. Otherwise its peers must answer, as after any power cut. Always asking for the proof was tried first, and stopped a group whose replicas had only been power-cycled beside a lost leader.

**The rest of it.** An image of a cleanly stopped node has the proof. But any later run was heard by most witnesses, one of which must answer. That failed with two witnesses, which a restored cluster's controllers have before its takeover: one was enough to hear of a run, and the other to vouch.
Comparing clocks would not do there: over a long stop, a pause hides in their drift, and a jump of the wall clock would stall a sound group. So most witnesses must now answer, however few they are (`Testimony.answersNeeded`).
Asking both only for one of the two purposes is no cheaper, since every start needs both.

**Tests.** `WitnessTest.witnessWhoseClockStoodStillDoesNotTakeAnImageForADiskThatHasJustStopped`, and `TwoWitnessesTest`, in which the hidden run now commits nothing.
`WitnessTest`, `HiddenRunTest` and `RejectingFirewallTest` got a third witness. Five of their tests relied on one of two being enough, and the others would have passed merely for want of an answer. Where a witness must not vouch, the third shares its fate.

**Cost.** One optional field in each report. In a drill, a controller that restarts while another is away waits for it, or for `node vouch`.
