# operations-5: two dead keepers could not both be replaced

**Found by** the reviewer of operations (a model).

**How it showed.** After `keeper recover`, the second replacement was refused for ever.

**Cause.** The first never settles while the other dead keeper is a learner, and no replacement could begin until it did.

**Fix.** A keeper that is not a voter may be replaced at any time.

**Test.** `RecoveryTest.bothLostKeepersAreReplacedAfterARecovery`.

**Cost.** The first of the two can be removed only after the second replacement, though its command says that it can be now.
