# curates-1: a node did not account for its old disk again after the controller's recovery

**Found by** the tester of the fixes to recoveries and takeovers (a model), by reading. The simulator then showed it. It came from cellars-4's fix.

**How it showed.** If a recovery lost the row that says an old disk was accounted for, its node didn't write it again.

**Cause.** That step also registered a handler, which throws the second time.

**Fix.** The handler is registered once, by a step of its own.

**Cost.** None.

**Test.** `ControllerRecoveryTest.aNodeAccountsAgainForItsOldDiskIfARecoveryHasLostThat`.
