# vigil-6: repeating `migrate rollback` discarded the whole backfill

**Found by** the tester of the core (a model).

**How it showed.** A rollback of the cutover lost its answer, and the command said to run it again. That discarded the verified backfill. A repeat of `--backfill` got 409.

**Cause.** What to undo followed from the present stage alone.

**Fix.** If the migration's last order was a rollback, a repeat changes nothing and succeeds. `--backfill` still goes on from a cutover's rollback.

**Not taken.** Asking for `--backfill` always would break scripts that roll back a backfill with no cutover, as the manual told them to.

**Test.** `MigrationTest.rollingBackUndoesTheCutoverAndThenTheBackfill`.

**Cost.** A script that ran it twice to undo both steps must use `--backfill`.
