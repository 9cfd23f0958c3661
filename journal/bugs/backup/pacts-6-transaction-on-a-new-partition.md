# pacts-6: a backup had half of a transaction that wrote to a new partition

**Found by** the tester of transactions (a model).

**How it showed.** A partition was added, and a transaction committed to it and to an old one, between a backup's outline and its moment. The restore had the debit without the credit.

**Cause.** The backup copied the outline's partitions, cut at the later moment, and nothing compared the two.

**Fix.** The moment lists every stream's partitions, from metadata that is read while commits are held. If the outline lacks any, the backup is revoked and begun again. Imports that aren't promoted take no transactions, so they don't count. A backup also leaves out offsets of partitions that it lacks.

**Test.** `WholeTransactionsTest.aBackupHasAllOfOneThatWroteToAPartitionMadeAsItBegan`.

**Cost.** One read of the metadata during the pause, beside the others. A backup fails if streams are made during each of its four starts. Nothing shows which earlier backups are torn.
