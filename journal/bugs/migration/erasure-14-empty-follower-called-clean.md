# erasure-14: a follower that was behind was listed as clean

**Found by** the tester of erasure (a model).

**How it showed.** It then received the plaintext and died, and the person became `erased` beside its disk.

**Cause.** `EmptyCopies` went by the disk's own log.

**Fix.** The disk also needs each partition's leader to say that it is empty.

**Test.** `ErasureTest.aReplicaThatIsOnlyBehindDoesNotCallItsDiskClean`.

**Cost.** An empty plaintext stream holds erasures up while one of its partitions has no leader.
