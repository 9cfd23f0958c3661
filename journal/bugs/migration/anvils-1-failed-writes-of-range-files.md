# anvils-1: a disk that fails the writes of range files doesn't stop its node

**Found by** the tester of replication, files and keys (a model).

**How it shows.** The node runs on, and retirement waits for it without end, so the plaintext stays. `missing-range` advises starting the other replicas. 0.5.0 stopped the node, as the manual says.

**Cause.** `BulkFiles.Writer` writes past the cache, so the device's error comes from the write. Only a failed sync halts.

**Fix.** `FolderDisk` halts on every failed write or truncation of an open file, direct or not, but for lack of room or a closed channel. Opening and renaming don't halt, since they also fail for too many open files.

**Test.** `FolderDiskTest.aFailedWriteHaltsTheNodeUnlessItLacksRoomOrItsFileIsClosed`, which gets a real EIO from the kernel.

**Cost.** None. The simulated disk still throws at a failed write, which asks more of its callers.
