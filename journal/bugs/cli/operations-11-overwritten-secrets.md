# operations-11: `cluster init` overwrote a cluster's authority

**Found by** the reviewer of operations (a model).

**How it showed.** The profile had been moved, and the command was run again. It replaced every secret.

**Cause.** Only the profile showed that a folder was in use.

**Fix.** `ClusterFolder.found` also refuses a folder that has `cluster.yaml`, or a started node's data. That covers `local start` and `local restore`.

**Test.** `ClusterFolderTest`.

**Cost.** After a set-up that was cut short, the folder must be deleted by hand.
