# forms-4: a check read an amendment as another version than `policy apply` did

**Found by** a tester of policies with no `version` (a model), after an upgrade from 0.3.0. The fix of defaults-1 brought it in.

**How it showed.** On a stream with a version 1 policy, the check of an edited file said that an object at a clear path "turns null whole". As an amendment, that file leaves it readable.

**Cause.** Such a file is version 1 to `policy apply`, and version 2 to `migrate run`. The check can't know which will follow, and took the second.

**Options.** Either reading misleads someone. Refusing every such file would break the checks of streams to which the version makes no difference.

**Fix.** The check tries both, and asks for a `version` if any field's fate differs.

**Test.** `MissedValuesTest.aCheckAsksForTheVersionWhereAnAmendmentAndAMigrationWouldDiffer`.

**Cost.** That one check reads history twice.
