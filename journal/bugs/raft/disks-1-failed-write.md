# disks-1: one failed write made a node drop acknowledged events from its journal

**Found by** the tester of disks (a model).

**How it showed.** A write failed during a checkpoint that another log's trim had begun. After a crash, ten acknowledged events were gone.

**Cause.** `SegmentLog.sync` and the journal forgot what was unsynced before writing it. The trim's caller took the error for one to try again, and the next checkpoint wiped the patches.

**Fix.** Any I/O error in a log's sync, or in an append to the journal, halts the node. The next start replays the journal. `SimDisk` can now fail a write.

**Test.** `JournalTest.aFailedWriteDuringAnotherLogsCheckpointLosesNothing`.

**Cost.** A node that can't save an index file, say for want of file handles, now stops too.
