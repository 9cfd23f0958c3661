# menders-3: a partition's restore shrank a migration's report in silence

**Found by** the checker of recorded histories (a model).

**How it showed.** After `partition restore` of one of four partitions of a retired stream, `migrate report` counted 45,419 events of about 61,000, and said nothing of the rest. No event was lost by it.

**Cause.** The report adds up what each partition's log records, and a restored log has no such records.

**Fix.** The restore writes a line in the migration's journal, which the report prints: that partition is no longer counted.

**Test.** `PartitionRestoreTest.aMigrationsReportSaysWhichPartitionItNoLongerCounts`.

## The status

`migrate status` had the smaller count too, and no journal to say why.

**Fix,** in 0.7.0. The migration's row keeps the history's total from when deletion begins. The status counts what the logs lack of it as sealed and verified, which it was. It does not read only the saved total, since a recovered partition that redoes its ranges must still show its progress.

**Test.** `PartitionRestoreTest.aMigrationsStatusStillCountsARestoredPartitionsHistory`, which was expected to fail.

**Limit.** A migration that 0.6.0 retired has no saved total. The report's counts by type and its checksums are still only in the logs.
