# migration-8: an erasure stopped an import with a false mismatch

**Found by** the reviewer of migrations (a model).

**How it showed.** An event differed from the source's only in an erased person's null.

**Cause.** A key shard masked the read for a tombstone that the comparing node did not have yet.

**Fix.** On a difference the node reaches the ledger's end, as the migration's audit does, and compares the pair again. `LedgerEnd` moved to `key-shards` for that.

**Test.** `RunComparisonTest.anErasureThatThisNodeHasYetToHearOfIsNoDifference`.

**Cost.** A real difference is reported only while the keepers answer.
