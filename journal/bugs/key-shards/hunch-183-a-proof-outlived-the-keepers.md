# hunch-183: a shard's proof of keys outlived the keepers

**Found by** a tester (a model), from reading, and shown in the simulator by the fixer of keys (a model). The fix of hunch-125 made it last longer.

**How it showed.** Thirty seconds after every keeper had gone, the shards still proved that the keepers' master key opens every living person's key. Retirement deletes plaintext on that proof. A deletion was not shown.

**Cause.** A shard needed a lease to make a pass, but not to answer from its last one, which it keeps for ten times as long as it took.

**Fix.** Every answer needs the lease.

A shard's own losses can't outlive a pass. It answers only while it is whole and has the same table, a cut makes another table, and a recovery destroys only slots that are past the table's end.

**Test.** `BulkKeysTest.butNotOnceTheKeepersAreLost`.

**Cost.** Retirement gets no new proof while the keepers are away.
