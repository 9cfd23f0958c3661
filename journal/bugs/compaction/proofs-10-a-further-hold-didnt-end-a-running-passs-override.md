# proofs-10: a further hold didn't end a running pass's override

**Found by** the tester of the designs' leads (a model).

**How it showed.** Ada was held, and that was overridden on a plaintext table. She was held for a second case during the pass, which still dropped nine of her ten versions.

**Cause.** The pass read the override once, and afterwards compared only who was held.

**Fix.** It checks the override in the latest metadata before each entry.

**Test.** `CompactionChangesTest.aFurtherHoldOnAHeldPersonEndsTheOverrideOfARunningPass`.

**Cost.** That of proofs-8.
