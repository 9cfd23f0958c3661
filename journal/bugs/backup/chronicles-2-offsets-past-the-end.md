# chronicles-2: a backup after a recovery had committed offsets past its ends

**Found by** the tester of recorded histories (a model).

**How it showed.** A recovery lost two partitions' last ten events, and kept a group's commits of them. In a drill of the next backup they ended at 10, and the group stood at 20. No event was seen to be skipped.

**Cause.** A partition skips its lost offsets only at its next append, and the backup saved the commits as they were.

**Fix.** It saves such a commit as the partition's end. A stream that is being imported keeps its commits, since those events may yet come.

**Test.** `BackupTest.aCommitOfEventsThatWereLostIsSavedAsTheEnd`.

**Cost.** None.
