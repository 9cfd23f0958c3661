# keepsakes-2: an amendment moved kept values under a key that had gone

**Found by** the tester of the fixes to purposes (a model).

**How it showed.** During a migration, `policy apply` gave a value from `tax` to `audit`, which someone erased in part had no key for.

**Cause.** Only the readers step asked `LossCheck`.

**Fix.** An amendment during a migration asks it too.

**Test.** `MovingValuesTest.norByAnAmendment`.

**Cost.** Such an amendment is refused.
