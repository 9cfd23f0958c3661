# safes-10: an emptied shard's open transactions were neither aborted nor named

**Found by** the tester of backups and recoveries (a model).

**How it showed.** A transaction had sent its offsets, and their shard lost every disk and was recovered. The commit was then acknowledged, with its event and without its offsets.

**Cause.** Only a recovery from a survivor told the coordinators. Even that did so after the group was serving again, and swallowed a failure, though it couldn't be run twice.

**Fix.** Every recovery of a participant first aborts and names its transactions, and fails if a coordinator with a majority is silent. `recover-all` recovers the coordinators first.
The first version made three surveys in a row, each of which waits 3 s for a dead node. They now overlap.

A coordinator that lacked its majority was at first passed over, since its own recovery would fence everyone. But it may come back by itself. The recovery now leaves it a row in the metadata (`MissedRecovery`), which it reads before it commits a transaction of an earlier term.

| weighed, and dropped | why |
|---|---|
| Asking the participants before each commit | A round trip for every commit, and it names no transaction that was committed already. |
| Refusing the recovery | A coordinator with no survivor would keep every partition down. |

**Tests.** In `TransactionTest`: `aShardOfGroupsThatStartsEmptyAbortsAndNamesThoseThatAreOpenThere`, `aRecoveryAbortsThoseWhoseCoordinatorRegainsItsMajorityOnlyAfterwards` and `thatCoordinatorDoesNotCommitThemAsItsFirstAct`.

**Cost.** A recovery takes up to 5 s longer. A commit that spans a change of coordinator may cost a call to the controller or the keepers. At first the row was written only after the switch to 0.5.0, which was trails-1.
