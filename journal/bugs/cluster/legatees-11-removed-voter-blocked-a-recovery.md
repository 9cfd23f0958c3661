# legatees-11: a removed voter blocked a recovery

**Found by** the fixer of takeovers (a model), in the simulator, from a lead.

**How it showed.** A voter was removed, and the group lost its majority before its placement settled. `partition recover` said that it had a sound one.

**Cause.** A voter is never sent its removal, and each replica was counted by its own word.

**Fix.** Only those count that the best replica's log has as voters.

**Test.** `PartitionRecoveryTest.aVoterThatHasNotHeardOfItsRemovalMakesNoMajority`.

**Cost.** None.
