# amend-6: the reader library still opened an event that 0.2.0 had assigned

**Found by** the tester of the fix to operations-4 (a model).

**How it showed.** An event was assigned under 0.2.0. After the upgrade, the library opened a kept copy of it when its person's key was destroyed.

**Cause and fix.** Only a new `quarantine assign` stopped the key being lent. A node whose replica has assignments now notes every quarantine key that the stream has used, unless one is noted already.

**Test.** `QuarantineTest.anAssignmentThatWasNeverNotedStopsTheKeyBeingLentToo`.

**Cost.** An assignment doesn't say which key it was under, so a later key of the same stream may be withheld needlessly.
