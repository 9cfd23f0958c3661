# runbook-14: adding a `kind` brought erased people back

**Found by** the tester of the migration runbook (a model).

**How it showed.** A second migration gave the ids a `kind`. An erased person's values came back at the cutover, and new events about them were stored.

**Cause.** The new generation hashed the same bytes to another id, which had no tombstone.

**Fix.** `Succession.checkIdentities` refuses a change of `kind` or `as`, and dropping `ignore-case`, against the latest generation that read an id at that place. Amendments are checked too. Keeping the old form as a former id was rejected: erasing seller 17 would then destroy buyer 17's values.

**Test.** `SecondMigrationTest.aKindCannotBeAddedEvenByWayOfAPolicyThatDropsThePerson`, `SuccessionTest.idsThatIgnoredCaseGoOnIgnoringIt`, and two rows of `AmendingNewRulesTest`. One of those rows used to expect that adding `as` is allowed.

**Cost.** An id's kind must be chosen before the first migration. A stream whose kind an earlier release let change is not mended.
