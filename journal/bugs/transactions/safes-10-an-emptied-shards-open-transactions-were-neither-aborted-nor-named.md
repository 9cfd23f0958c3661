# safes-10: an emptied shard's open transactions were neither aborted nor named

**Found by** the tester of backups and recoveries (a model).

**How it showed.** A transaction had sent its offsets, and their shard lost every disk and was recovered. The commit was then acknowledged, with its event and without its offsets.

**Cause.** Only a recovery from a survivor told the coordinators. Even that did so after the group was serving again, and swallowed a failure, though it couldn't be run twice.

**Fix.** Every recovery of a participant first aborts and names its transactions, and fails if a coordinator with a majority is silent. `recover-all` recovers the coordinators first.
The first version made three surveys in a row, each of which waits 3 s for a dead node. They now overlap.

**Test.** `TransactionTest.aShardOfGroupsThatStartsEmptyAbortsAndNamesThoseThatAreOpenThere`.

**Cost.** A recovery takes up to 5 s longer. A coordinator that lacks its majority during the recovery, and regains it without one, still isn't told.

**Expected to fail.** `TransactionTest.aRecoveryAbortsThoseWhoseCoordinatorRegainsItsMajorityOnlyAfterwards`.
