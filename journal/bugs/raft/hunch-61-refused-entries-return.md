# hunch-61: entries that a full disk had refused came back after a power cut

**Found by** the tester of disks (a model), from reading.

**How it showed.** A write of several entries filled the disk after the first. They were all refused, and after a power cut the log had the first. The simulator could not show it, as its full disks wrote all or nothing.

**Cause.** What had been written was cut off, or its new file deleted, with no sync.

**Fix.** Both are synced before the refusal. If a disk has no room even to undo a write, as with no inode left, the node stops, and tells nobody that nothing was written. That last case has no test. Simulated disks now write what they have room for.

**Test.** `SegmentLogTest.entriesThatAFullDiskRefusedDoNotComeBackAfterAPowerCut`.

**Cost.** A sync for each write that a full disk cuts short.
