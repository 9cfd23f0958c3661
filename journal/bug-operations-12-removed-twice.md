# operations-12: `local start` failed once a name had been removed twice

**Found by** the reviewer of operations (a model).

**How it showed.** `FileAlreadyExistsException`, on every run.

**Cause.** A removed node's file was renamed by its name alone.

**Fix.** The new name has the node's id, and replaces any such file. The reviewer's script then showed a cost of [storage-4](bug-storage-4-foreign-folder.md): the second node of that name refused the first one's folder. So a local `node add` renames that folder.

**Test.** `ClusterFolderTest.aNameCanBeRemovedTwice`.

**Cost.** None.

**Still open.** On real machines nothing marks a removed node, so `cluster renew` goes on issuing it certificates.
