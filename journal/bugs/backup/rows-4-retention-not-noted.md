# rows-4: a takeover forgot a retention that was lengthened while the keepers were away

**Found by** the tester of recoveries (a model).

**How it showed.** `stream alter --retain-for 30d` succeeded without the keepers. The log nodes were lost, and the new cluster deleted every restored event by the old retention.

**Cause.** The ledger's note of a retention was written in the background, after the answer.

**Fix.** A change that may keep more is answered only once it is noted. After 10 s the answer is a time-out that says so. Refusing it beforehand was rejected, since retention would go on deleting meanwhile.

**Test.** `SinceTheBackupTest.aLongerRetentionIsConfirmedOnlyOnceATakeoverWouldKeepIt`.

**Cost.** Such a change reads the ledger. Without the keepers it takes effect but is not confirmed, even if the stream has no backup, which only they can tell.
