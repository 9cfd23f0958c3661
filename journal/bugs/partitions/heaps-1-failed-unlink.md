# heaps-1: expired events stayed on a disk after one failed unlink

**Found by** the tester of the core under stress (a model), by reading. The fixer of memory (a model) showed it in the simulator. It was not run on real processes.

**How it showed.** Retention dropped a file, and its deletion failed once with an I/O error. Its events were no longer served, but stayed on the disk.

**Cause.** A drop moves the log's start, and then deletes the files before it. The next drop found the start already moved, and so deleted nothing. Nor did anything ask for a next one.

**Fix.** `SegmentLog` remembers that a deletion is due, after a drop or a rewrite, and any drop finishes it. `Snapshots` tries a failed drop again by itself.

**Tests.** `DeletionsTest.aDropThatFailedToUnlinkIsFinishedByTheNext` and `UpkeepTest.expiredEventsLeaveTheDisksThoughAnUnlinkFails`.

**Cost.** A replica whose deletions keep failing writes a snapshot at each try.
