# cellars-6: a purge during a backup left events out, though the backup lacked their results

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job's second stage handled ten events and trimmed them, after the backup's moment and before their partition was copied. The backup was `complete`. After a takeover the job's output lacked all ten.

**Cause.** The copy went on from the partition's new start, while offsets and other partitions stayed at the moment. That needs no transactions, only a job that deletes what it has handled.

**Fix.** The pause that stops compaction now begins with every backup, and refuses trims. A trim ends a pause that has lapsed, and a backup whose pause has ended begins again. Beginning again alone would never finish, since Kafka Streams purges every 30 s. Holding only the trims of `-repartition` topics would miss other jobs.

Retention is not paused: it deletes events whether or not they were handled, and pausing it could fill the disks.

**Test.** `WholeTransactionsTest.noTrimTakesEventsFromUnderABackup`, `aBackupThatWasSilentUntilATrimWentAheadBeginsAgain` and `aBackupThatIsRevokedDoesNotBeginAgain`.

**Cost.** Trims are refused during a backup, and for five minutes after one is killed, unless it is revoked.
