# operations-6: a replacement by a dead spare could not be undone, and defeated `keeper recover`

**Found by** the reviewer of operations (a model).

**How it showed.** Every way back was refused. After two more losses, the recovery counted one survivor where there were two.

**Cause.** A spare only had to have run once. The recovery surveyed the intended keepers, and not the voters.

**Fix.** A spare must answer. A replacement can be reversed, or its spare replaced. The recovery surveys every host of the ledger, and counts the voters of the latest log.

**Test.** `RecoveryTest.aSpareThatIsDownIsRefused`, `aReplacementWhoseSpareDiesCanBeReversed` and `aKeeperThatIsStillAVoterCountsInARecovery`.

**Cost.** One optional field in the survey.
