# leads-9: after a restore, whoever had lost a right was shut out

**Found by** a reviewer of the design (a model).

**How it showed.** The ledger's note of a revocation had a version that the restored controller had not reached, so every request of that user was refused, an administrator's too.

**Cause, fix and cost** are those of [known-1](known-1-restored-controller.md).

**Test.** `RestoredControllerTest.theControllerGoesOnFromWhatTheKeepersHaveSeenEveryTime`.
