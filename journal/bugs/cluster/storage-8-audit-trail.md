# storage-8: damage to the audit trail was never mended

**Found by** the reviewer of storage (a model).

**How it showed.** `audit list` gave an internal error for good.

**Cause.** Only partitions were mended.

**Fix.** See [disks-8](../raft/disks-8-unpatrolled-files.md). A read that meets damage is refused retriably, and starts the mending.

**Test.** `PatrolTest.theAuditTrailIsMendedFromAPeer`.

**Cost.** None.
