# menders-3: a partition's restore shrank a migration's report in silence

**Found by** the checker of recorded histories (a model).

**How it showed.** After `partition restore` of one of four partitions of a retired stream, `migrate report` counted 45,419 events of about 61,000, and said nothing of the rest. No event was lost by it.

**Cause.** The report adds up what each partition's log records, and a restored log has no such records.

**Fix.** The restore writes a line in the migration's journal, which the report prints: that partition is no longer counted.

**Not taken.** Keeping the totals in the metadata at retirement. It would keep the evidence whole, but gives each figure two sources, and a stored form behind a release's gate.

**Test.** `PartitionRestoreTest.aMigrationsReportSaysWhichPartitionItNoLongerCounts`.

**Still open.** `migrate status` has the smaller count too, and no journal. `aMigrationsStatusStillCountsARestoredPartitionsHistory` is expected to fail.
