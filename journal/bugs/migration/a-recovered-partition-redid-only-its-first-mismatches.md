# A recovered partition redid only the mismatches that it found first

**Found by** the fixer of the backfill (a model), when a change of timing made an existing test fail.

**How it showed.** A partition that was recovered after the controller's checks kept its plaintext, with a `mismatch` alarm, until its leader changed.

**Cause.** Such a partition proves its keys by itself, and redid its mismatches once in each term. Ranges are confirmed one by one, so a second could fail after the first had begun that round.

**Fix.** It redoes each range once in a term: any whose file is from before the term's first redo.

**Test.** `KeyProofTest.aRecoveredPartitionProvesItsKeysAgainThoughTheControllerIsPastThat`, whose seed now has that order.

**Cost.** None.
