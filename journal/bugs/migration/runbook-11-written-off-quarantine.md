# runbook-11: writing off a quarantine key covered every later event too

**Found by** the tester of the runbook (a model).

**How it showed.** The key was written off while it held one harmless event. A personal event was then quarantined, and its person became `erased` while consumers read it.

**Cause.** `Quarantines.declare` did nothing if the key had a row, written off or not.

**Fix.** The next use lists the key again. The write-off moves to a row of its own, which receipts still name. `copy write-off` returns only when the nodes know of it.
Moving to a new key was rejected: the search for held people's events, among others, takes every live quarantine key to be the current one.

**Test.** `BackupTest.aWriteOffOfTheQuarantineKeyDoesNotCoverLaterEvents`.

**Cost.** During a migration, the backfill or a scrub may list the key again for events that were there before the write-off.
