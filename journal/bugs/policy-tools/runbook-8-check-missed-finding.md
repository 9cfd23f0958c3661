# runbook-8: `policy check` missed the finding that held an erasure

**Found by** the tester of the migration runbook (a model).

**How it showed.** After an erasure, `policy check --strict` passed, though the backfill blocked on that person's event.

**Cause.** The survey read the consumers' view, as in [runbook-3](../migration/runbook-3-second-migration-masked-source.md).

**Fix.** It reads with `View.Masking.BUT_FINDINGS`, which masks as the scrub does. Reading with no mask at all would have put erased people's sealed names into drafts.

**Test.** `SecondMigrationTest.aSurveyReadsAFindingWholeThoughSomeoneInItIsErased`.
