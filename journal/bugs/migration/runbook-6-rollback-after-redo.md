# runbook-6: after a redo, `migrate rollback` discarded the backfill

**Found by** the tester of the migration runbook (a model).

**How it showed.** One consumer had moved. After `--redo-mismatched`, a rollback threw away every verified range.

**Cause.** A redo takes the stage back, and the rollback chose by the stage alone.

**Fix.** While any consumer has moved, a rollback only moves consumers back. A second rollback still discards the backfill, as the manual has always said: discarding only with `--backfill` would break scripts that follow it.

**Test.** `MigrationTest.rollingBackAfterARedoMovesConsumersBackAndKeepsTheBackfill`.
