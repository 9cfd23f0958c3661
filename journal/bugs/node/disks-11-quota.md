# disks-11: a disk quota stopped the node

**Found by** the tester of disks (a model).

**How it showed.** A write that failed with EDQUOT halted a follower.

**Cause.** A full disk was known by the words for ENOSPC, or by little free space.

**Fix.** The words for EDQUOT count too.

**Test.** `FolderDiskTest.aQuotaCountsAsAFullDisk`.

At first a quota gave no `disk-full`, since the file system still shows free space. A write that lacked room now raises it, which `aWriteThatLackedRoomIsKnownThoughTheFolderHasPlenty` shows as far as the disk. No real quota was tried.

**Cost.** None.
