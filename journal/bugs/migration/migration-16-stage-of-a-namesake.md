# migration-16: a stage's end could be applied to a new stream of the same name

**Found by** the reviewer of migration (a model), by reading.

**How it showed.** A stream that was deleted and made again during retirement's last commit would have been marked as sealed.

**Cause.** `Steps.complete` found the stream by its name, and the migration by its id.

**Fix.** It returns unless the ids are equal.

**Test.** `StepsTest.theEndOfAStageLeavesANewStreamOfTheSameNameAlone`.
