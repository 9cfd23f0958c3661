# panels-4: a migration counted offsets as events

**What users can meet.** A backfill's count of events is only an upper bound until all are sealed.

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** A table of 12,000 rows was "120,000 events, 20 min", and took 3.

**Cause.** A range's events are counted only when it is sealed. The log keeps the offsets and the size of what a pass leaves, and no count.

**Fix.** The console, the commands, the metric and the manual call such a count "at most", and the console gives no time for a table until it is sealed.

An exact count would take a reading of the whole history before the backfill, which is a reading too. So the product stays, and the words change.

**Test.** `ConsolePurposesTest.aTablesOffsetsAreNotCalledEventsAndMigrationsAreListedFirst`. `CompactedMigrationTest.aBackfillsCountIsAnUpperBoundUntilEveryRangeIsSealed` shows the bound, and `aBackfillCountsNoEventsThatAPassHasDropped` is expected to fail.

**Cost.** A table's backfill has no estimate.
