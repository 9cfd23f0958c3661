# erasure-4: a request that was answered 503 erased people

**Found by** the tester of erasure and holds (a model).

**How it showed.** With a held person in the list and two keepers killed just after the commit, the answer was 503.

**Cause.** The handler read the ledger again to count the held, and passed that refusal on. So did `hold add` and `hold release`.

**Fix.** They answer from the outcome. Any step that still follows a commit fails only as timed out.

**Test.** `HeldPeopleTest.aRequestThatIsCommittedIsNeverAnsweredAsIfNothingWasDone`.

**Cost.** None.
