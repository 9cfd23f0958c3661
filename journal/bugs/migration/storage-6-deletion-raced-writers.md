# storage-6: deleting a replica in mid-backfill halted nodes

**Found by** the reviewer of storage (a model).

**How it showed.** `stream delete` stopped two nodes with `DirectoryNotEmptyException`.

**Cause.** A sealer, a download or a scrub still renamed or made its file after the deletion had listed the folder.

**Fix.** Those changes pass a `FolderGate`. Deleting a replica closes it, and waits for the changes that had begun.

**Test.** `RangeFilesTest.nothingIsNamedOrMadeOnceTheReplicaIsToBeDeleted`.
