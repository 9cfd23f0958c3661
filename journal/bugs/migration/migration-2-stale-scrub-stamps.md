# migration-2: `erased` with the person's plaintext on three disks

**Found by** the reviewer of migration (a model).

**How it showed.** An amendment freed an erasure that a finding held. Another file, which had been stamped clean under the earlier version, still had her phone.

**Cause.** A stamp had only the ledger position.

**Fix.** `ScrubStamp` has the policy version in its high bits, and an older stamp counts as nothing. A repair compares both parts. An amendment resets the disks' rows in its own transaction, and a pass checks the version in the one that reports it.

**Test.** `AmendmentTest.filesThatWereCleanUnderTheEarlierVersionAreScrubbedAgain`.

**Cost.** Stamps get a version only after the switch to 0.3.0, which has every plaintext file of a running migration read once more.
