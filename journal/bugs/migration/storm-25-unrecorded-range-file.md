# storm-25: an erasure does not wait for a range file that a stopped task left behind

**Found by** the simulation, in `system` seed 99000498 at 98af1132, with a planted fault in the sealer.

**How it showed.** A task wrote a file with a value in the clear, and was stopped before it had recorded the file. The disk then vouched for an erasure of that value's owner.

**Cause.** `AuditedSeals` waits only for files that the backfill's state names. One that it doesn't name stays until its range has another.

**Fix.** A disk waits for every range file that it has, named or not, until that is verified or durably deleted. In a running backfill, the range soon gets another file, and the first goes.
In a paused one it never would, and a pause is what leaves most such files. So a pause begins a round that redoes nothing (`TasksGivenUp`). No earlier task can then record its file, and every replica deletes those. A backfill that is paused at the switch to 0.3.0 gets that round then.

**Rejected.** A replica can't delete such a file by itself: it may have been counted toward the majority of a note that is still on its way.

**Test.** `ErasureTest.anErasureWaitsForAFileThatAStoppedTaskLeftUnaudited` and `soItDoesIfAnEarlierReleasePausedTheBackfill`, and `AuditTest.aPauseRedoesNoMismatchAndCancelsNoRedo`. The seed passes.

**Cost.** A new note in a partition's log, and `lastRedo` in a migration's orders, both only after the switch. Audits that are under way at a pause are done again.
A task's temporary file is not waited for. It goes, or gets its name, when the task ends.
