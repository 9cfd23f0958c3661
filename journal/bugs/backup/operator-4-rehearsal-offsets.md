# operator-4: a group that was tried out on a drill skipped events after the takeover

**Found by** the tester of the operator's tools (a model).

**How it showed.** A group had committed 40 of 100 events. It was tried out on a drill and committed 100 there. After that drill took over, it never got the other 60.

**Cause.** A drill takes commits, and a restore set the backup's offsets only on its first run.

**Fix.** Before the fence, a takeover sets every offset that differs from the backup's, deletes those that the backup lacks, and replaces the consumers' declarations. A drill refuses to alter, trim or delete a stream, since no second load could undo that.

**Test.** `DrillTest.aTakeoverUndoesARehearsalWhichAPlainRerunKeeps` and `aDrillKeepsItsEventsFromRetentionAndFromTheOperator`.

**Cost.** A takeover is refused, before the fence, while a group whose offsets have moved still has members on the drill. `offsets/set` deletes an offset that is given as -1.

What was deleted on a drill under an earlier release is not loaded again, unless it is a whole stream.
