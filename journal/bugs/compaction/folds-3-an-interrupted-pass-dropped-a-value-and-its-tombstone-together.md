# folds-3: an interrupted pass dropped a value and its tombstone together

**Found by** the tester of compaction (a model).

**How it showed.** A hold had kept a deleted row past `delete.retention.ms`. The pass after the release was interrupted between the value and the tombstone. A quick reader got the value and no tombstone.

**Cause.** A tombstone's time begins again when a pass drops its value, but only the interrupted attempt knew that it had.

**Fix.** The leader keeps that knowledge until the pass ends. One that inherits a pass begins the time again from `mapFrom`. So does a pass after a release, where retention may have dropped the value.
The first try had an heir begin it from wherever its own map began. Under leaders that die at every entry, no tombstone then ever went, and `theTableIsRightWhenTheLeaderDiesAfterEachEntryOfAPass` failed.

**Test.** `CompactionChangesTest.aTombstoneHasItsTimeAfterAnInterruptedPassHasDroppedItsValue`, and the one after it.

**Cost.** Some tombstones stay one more period.
