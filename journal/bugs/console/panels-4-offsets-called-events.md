# panels-4: a migration counted offsets as events

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** A table of 12,000 rows was "120,000 events, 20 min", and took 3.

**Cause.** A range's events are counted only when it is sealed.

**Fix.** The page calls such a count "at most", and gives no time for a table until it is sealed. It still has no true count, which would take a reading of the history.

**Test.** `ConsolePurposesTest.aTablesOffsetsAreNotCalledEventsAndMigrationsAreListedFirst`.

**Cost.** A table's backfill has no estimate.

**Expected to fail.** `CompactedMigrationTest.aBackfillCountsNoEventsThatAPassHasDropped`.
