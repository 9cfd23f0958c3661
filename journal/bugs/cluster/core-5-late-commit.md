# core-5: a commit that arrived late brought back a removed consumer

**Found by** the tester of the core (a model).

**How it showed.** `consumer set` timed out in a cut, was repeated elsewhere, and the consumer was removed. When the cut ended, the first commit arrived and made it again.

**Cause.** A commit checks the version of each row that it read. An absent row has version 0, whether it never existed or has been made and deleted.

**Fix.** The controller's leader treats a commit as a conflict if a row that it found absent has changed since the caller's image, or if that image is too old to tell. The check is the proposer's, so replicas of earlier releases apply the same log.

**Test.** `RestoredControllerTest.aCommitThatArrivesLateDoesNotBringBackARowThatWasMadeAndDeletedSince`.

**Cost.** A commit that creates a row is tried again if its node was over 1,000 changes behind.
