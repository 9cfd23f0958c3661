# migration-12: a trimmed event held every erasure

**Found by** the reviewer of migration (a model).

**How it showed.** A broken event had been trimmed away. The scrub still met it, and raised a finding that nothing listed.

**Cause.** The scrub reads whole files, and the other tools begin at the start offset.

**Fix.** The scrub drops whatever lies below the start offset.

**Test.** `ErasureTest.aTrimmedEventThatNobodyCanAttributeHoldsNoErasureUp`.
