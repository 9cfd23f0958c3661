# proofs-8: a pass that had begun ignored a raised least lag

**Found by** the tester of the designs' leads (a model).

**How it showed.** A pass waited under a hold. `min.compaction.lag.ms` was raised to 30 days, and the hold released. One version of 100 was left.

**Cause.** Events' ages were checked only when a pass's goal was chosen.

**Fix.** The pass itself keeps every young event, and ends at the first that no earlier one has covered. It reads the latest settings before each entry. An aborted event from the future, which stopped every pass, no longer counts.

**Test.** `CompactionChangesTest.aPassThatHasBegunHeedsARaisedLeastLag`.

**Cost.** A call to the controller for each 512 KiB that a pass writes. Ending early is a new rule, so until the cluster has switched to 0.5.0 such a pass waits.

**What that left.** Covered events that a raised least lag then kept made no pass due when they came of age. A pass now records their first and last timestamps. The next is due when the last is old enough, or the first reaches the greatest lag, so that they don't each cost one. `CompactionChangesTest.aReleasedVersionThatARaisedLeastLagKeptGoesWhenItComesOfAge` shows it.
