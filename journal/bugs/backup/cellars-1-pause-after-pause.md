# cellars-1: a backup that could not get its moment held commits back for a minute

**Found by** the tester of the operator's tools (a model).

**How it showed.** Two transaction shards had no majority. The other shards' producers each waited six times for 10 s, and the backup then failed.

**Cause.** The limit was for each pause, and the command tries again at once.

**Fix.** No pause begins unless every partition and coordinator of transactions has a leader. After any that lasts over 2 s, a coordinator refuses the next for twice as long. A limit for the whole minute would have made one fail-over fail the backup.

**Test.** `TransactionTest.aBackupThatKeepsFailingLeavesCommitsMostOfTheTime`.

**Cost.** A backup may begin up to 20 s later.
