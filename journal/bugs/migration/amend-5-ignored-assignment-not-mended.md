# amend-5: an assignment that 0.2.0's second migration ignored was not mended

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** After the upgrade, an assigned person became `erased` and was still served.

**Cause.** Nothing compared a stored event's keys with its assignment.

**Fix.** [amend-4's search](amend-4-sealed-wrongly-by-0.2.0.md) plans each event with its assignment, and finds the owner that it lacks.

**Test.** `AmendmentTest.liveEventsFromBeforeItAreMaskedAndHoldErasuresUntilAnotherMigration` has the check of owners, and amend-4's test the search after an upgrade.
