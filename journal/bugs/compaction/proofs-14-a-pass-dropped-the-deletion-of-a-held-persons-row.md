# proofs-14: a pass dropped the deletion of a held person's row

**Found by** the tester of the designs' leads (a model).

**How it showed.** With clear keys, a held row was written, deleted and written again. The pass dropped the tombstone.

**Cause.** Such a tombstone names nobody. Retention had the same gap.

**Fix.** Both keep a tombstone that follows a held value of its key.

**Test.** `CompactionChangesTest.aHoldKeepsADeletionBetweenTwoValues`.

**Cost.** None.
