# storage-7: deleting a stream didn't free a full disk

**Found by** the reviewer of storage (a model).

**How it showed.** A node with a full disk had a new replica to open, and kept a deleted stream for good.

**Cause and fix.** `ReplicaKeeper` cleaned only after a pass of openings had succeeded. It now cleans after one that failed too.

**Test.** `MembersTest.aFullDiskIsFreedByADeletionThoughAReplicaWaitsToBeOpened`.

**Cost.** None.
