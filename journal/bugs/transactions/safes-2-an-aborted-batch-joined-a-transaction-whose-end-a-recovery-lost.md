# safes-2: an aborted batch joined a transaction whose end a recovery lost

**Found by** the tester of backups and recoveries (a model).

**How it showed.** A survivor still had T1 open, though it was committed. After `partition recover`, a retried batch of T2 joined it, and was served though T2 was aborted. The command also named no id.

**Cause.** A batch is matched by id and epoch alone, which is right only while no end is lost. The naming needed all 12 coordinators, and some had lost their majority too.

**Fix.** Partitions and consumer-group shards note how many recoveries came before each opening. An older one can be ended, but takes no writes. The command names what the other coordinators know, and says that some are missing.

**Test.** `TransactionTest.oneWhoseEndARecoveryLostTakesNoBatchOfTheNext`, and `PendingRowsTest`.

**Cost.** Snapshots gain a field, which 0.4.0 ignores. On a group that was ever recovered, a transaction that is open during the upgrade may be aborted. Events that were served wrongly stay.
