# lead-7: no erasure waited for a range file that was still being written

**Found by** a fixer (a model), from reading.

**How it showed.** In the simulator, with a value planted in an open draft, its owner became `erased` while the draft still had it.

**Cause.** A file that has not passed its audit may have a value in the clear, so erasures wait for it. `AuditedSeals` knew only the files that had their names. A task's draft, or a download's, may hold the same wrong seal.

**Fix.** It also waits for the drafts that are open at an erasure's position. One that is given a name is then awaited under that name, until its audit. One that is deleted is synced away before the disk vouches.

**Not taken.** Waiting for the drafts to close, and then for every unaudited file of that later moment, is simpler, but adds a whole round of ranges to each erasure in a backfill.

**Test.** `ErasureTest.andForOneThatIsStillBeingWritten`.

**Cost.** An erasure during a backfill also waits for the ranges that are being sealed, as it did for those being audited.
