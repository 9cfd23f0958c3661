# operations-12: `local start` failed once a name had been removed twice

**Found by** the reviewer of operations (a model).

**How it showed.** `FileAlreadyExistsException`, on every run.

**Cause.** A removed node's file was renamed by its name alone.

**Fix.** The new name has the node's id, and replaces any such file. The reviewer's script then showed a cost of [storage-4](../cluster/storage-4-foreign-folder.md): the second node of that name refused the first one's folder. So a local `node add` renames that folder.

**Test.** `ClusterFolderTest.aNameCanBeRemovedTwice`.

**Cost.** None.

**Elsewhere.** On real machines nothing marked a removed node, so `cluster renew` went on issuing it certificates. It now asks the cluster for its members, and marks the rest. `node remove` does the same when it is run with the folder's own profile, since a renewal may come when no node can be asked. The test is `ClusterFolderTest.aRenewalLeavesOutRemovedNodesEvenOnceNoNodeAnswers`. A renewal with no cluster in reach takes some seconds longer, and says so.
