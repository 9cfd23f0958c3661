# crossings-6: an import by pattern was reported before the keepers had its source

**Found by** the fixer of imports and logins (a model), from a lead.

**How it showed.** With every keeper down, the command's call succeeded. A takeover lists sources from the keepers' copy of the metadata, so this left proofs-3 a way in. No takeover was run.

**Cause.** Only an import by name waited for the keepers.

**Fix.** The job's start waits too, and a topic stays due, which the command and promotion wait for, until they have its source.

**Test.** `RefusedImportTest.noneIsReportedAsBegunBeforeTheKeepersHaveItsSource`.

**Cost.** Importing by pattern needs most of the keepers.
