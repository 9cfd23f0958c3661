# migration-15: `migrate retire` on a paused migration never returned

**Found by** the reviewer of migration (a model).

**How it showed.** The order stood, so a later `migrate resume` deleted the old stream.

**Cause.** `Steps.retire` didn't look at the pause.

**Fix.** It refuses, as a cutover does.

**Test.** `MigrationTest.aPausedMigrationIsNotRetired`.
