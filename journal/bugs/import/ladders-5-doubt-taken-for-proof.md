# ladders-5: a sound import stopped for good at the upgrade

**Found by** the tester of upgrades (a model).

**How it showed.** 0.3.0 had imported a transactional table with `--keep-all`, and the source had trimmed it since. 0.4.0 said to import into a new stream, which couldn't have the trimmed events.

**Cause.** Every trimmed row before a doubtful gap counted as a deleted one.

**Fix.** Only a row that is missing within the source's present log stops the import. Trimmed ones are a missing feature, `trimmed-tombstones`, which the operator can accept at promotion. Imports that 0.4.0 stopped this way can be resumed.

**Test.** `ImportedTableTest.oneWhoseOldGapsCannotBeJudgedGoesOnAndIsPromotedOnTheOperatorsWord`.

**Cost.** Such a table is read once more.

Promotion can't pass unasked: a trimmed gap may have been a marker or a tombstone, and neither cluster knows which.
