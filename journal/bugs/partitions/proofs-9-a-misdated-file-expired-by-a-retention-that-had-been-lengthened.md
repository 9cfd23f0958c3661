# proofs-9: a misdated file expired by a retention that had been lengthened

**Found by** the tester of the designs' leads (a model).

**How it showed.** One of 100 events was stamped a day ahead. A hold kept the file past a retention of 20 s, which was then made 365 days. At the release all 100 went. An import in place of the hold did the same.

**Cause.** Such a file goes by its time here, and `OffsetAge` kept the answer that it had for the shorter period.

**Fix.** An answer counts only for periods up to the one that it was found for. The search for undated events goes back with it.

**Test.** `CompactionChangesTest.aMisdatedFileDoesNotExpireByARetentionThatHasBeenLengthened`.

**Cost.** None.
