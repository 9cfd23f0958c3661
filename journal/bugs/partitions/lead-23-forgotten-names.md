# lead-23: a stream that was made again reused offsets, after a thousand other deletions

**Found by** a reviewer of the known issues (a model), from a caveat in the manual.

**How it showed.** In simulation, a consumer that had kept its position in the deleted stream skipped the new one's first events.

**Cause.** `UsedOffsets` kept only the last 1,000 names, to bound the metadata.

**Fix.** It keeps them all. A deletion no longer reads the whole table either.

**Rejected.** Folding forgotten names into a shared floor would bound the table, but streams with new names would then begin at surprising offsets.

**Test.** `SkippingTest.aNameIsRememberedHoweverManyAreDeletedAfterIt`.

**Cost.** One small row in every node's metadata for each name that was ever deleted. Names that 0.3.0 has forgotten stay so.
