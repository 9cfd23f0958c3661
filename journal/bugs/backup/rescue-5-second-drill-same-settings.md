# rescue-5: a second drill on the same machines was in no list

**Found by** the tester of backups and recovery (a model).

**How it showed.** A drill's folders were deleted and it was written off. The same backup was restored there again, now with phones in the clear, and people became `erased` while it had them.

**Cause.** A drill was known by its cluster's id, which outlives its disks. The second took the first one's declaration and write-off for its own.

**Fix.** Each restore into an empty cluster draws a part of its name, and its notes and rows go by that. A drill that an earlier release began keeps its old name.

**Test.** `SinceTheBackupTest.aSecondDrillOnEmptiedDisksHoldsErasuresUpThoughTheFirstWasWrittenOff`.

**Cost.** Each such drill is listed, and written off, by itself.
