# Serving a snapshot halted the node

**Found by** the Raft tests, in a full run. No release had it.

**Cause.** The fix for given-up disks made each snapshot's point name its last recovery. Serving a snapshot asks for the point of entry 0, only for the log's base, and the search then read the term of an entry that had been dropped.

**Fix.** The search begins no lower than the log does.

**Tests.** `ReplicationTest`, `OpeningTest`, `ForgetfulDiskTest` and `GrownGroupTest` failed without it. The change had been merged without a run of its module's tests.
