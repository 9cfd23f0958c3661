# remade-7: an amendment in a well cluster failed appends

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** kafka-python, which by default doesn't retry, had 30 of 2,525 appends refused over four amendments.

**Cause.** The fix of [quorum-6](quorum-6-sealed-by-replaced-policy.md) refused appends on every partition between the order of a policy and its attachment.

**Fix.** Only a partition that has had no append since a recovery does so.

**Test.** `CatchUpTest.onlyAfterARecoveryDoAppendsWaitForTheOrderedPolicy`.

**Cost.** None.
