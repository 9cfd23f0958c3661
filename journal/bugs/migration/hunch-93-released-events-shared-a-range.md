# hunch-93: expired events stayed after their hold was released

**Found by** the tester of the migration runbook (a model), once. The simulator then showed it.

**How it showed.** Retention had kept a held person's expired events, and the stream was then migrated again. After the release they were still served, though the manual says that they go within seconds.

**Cause.** The migration sealed them into a range with unexpired events, and retention drops whole ranges.

**Fix.** A backfill's plan ends a range where the expired events end. That range expires once the old stream is retired, and the held events are kept as before.

**Test.** `HoldsTest.releasedEventsGoThoughAMigrationHasPutThemInARangeWithUnexpiredOnes`.

**Cost.** At most one more range in a partition.

**Limits.** Ranges that an earlier release planned stay as they are. Retention by size doesn't count ranges, so there these events go with the next file that it deletes, like all migrated history.
