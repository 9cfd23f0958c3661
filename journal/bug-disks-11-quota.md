# disks-11: a disk quota stopped the node

**Found by** the tester of disks (a model).

**How it showed.** A write that failed with EDQUOT halted a follower.

**Cause.** A full disk was known by the words for ENOSPC, or by little free space.

**Fix.** The words for EDQUOT count too.

**Test.** `FolderDiskTest.aQuotaCountsAsAFullDisk`.

**Cost.** None. A quota gives no `disk-full` alarm unless the file system reports it as free space.
