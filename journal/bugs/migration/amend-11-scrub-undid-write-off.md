# amend-11: every erasure in a first migration undid a quarantine key's write-off

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** The key was listed again at each erasure, so none finished before retirement.

**Cause.** runbook-11's fix sets a write-off aside whenever the key is declared, and each scrub declares it for the old events that it meets.

**Fix.** The scrub lists the key only if it has no row at all. Sealing an event under it, as a backfill or a backup does, still lists it again.

**Test.** `QuarantineTest.aScrubDoesNotUndoTheKeysWriteOff`.
