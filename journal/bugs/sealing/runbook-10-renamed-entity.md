# runbook-10: renaming an entity got past the check of ids

**Found by** the tester of the migration runbook (a model).

**How it showed.** The second policy renamed the only entity, and took its id from a field that had been sealed as the buyer's. Where the buyer was erased, a living seller's phone was dropped.

**Cause.** `Succession.check` paired entities by name alone.

**Fix.** If the type has moved, or there was none, an entity with no namesake is checked against every earlier one. The longer ways round, through two migrations or an amendment, are not refused: a refusal against every generation would leave no way ever to use that field as an id. There the blanked ids become findings, as [runbook-3](../migration/runbook-3-second-migration-masked-source.md) describes.

**Test.** `SuccessionTest.renamingTheEntityOrMovingTheTypeChangesNothing`, and `SecondMigrationTest.anIdThatWentWithSomeoneElseDoesNotPassForErased`.
