# wills-1: a migration put held or clear values under a withdrawn key

**Found by** the model that fixed sextons-2, by reading, and then in the simulator.

**How it showed.** Someone withdrew a purpose, and was later held. A migration that declared one of her values for that purpose destroyed it.

**Cause.** The search considered holds only where letter case began to be ignored. It also compared only values that were sealed already, so a clear field that became undeclared could go with a withdrawn purpose.

**Fix.** The rule of [sextons-2](sextons-2-undeclared-field-changes-key.md) covers both: a clear value counts as one that had no keys.

**Test.** `PolicyPairsTest.nothingThatIsOwedIsLost`.

**Cost.** Such a migration waits for the hold's release.
