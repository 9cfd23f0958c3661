# remnants-6: a topic that was within `retention.bytes` lost rows once it had been imported with a policy

**Found by** the fixer of erasure (a model), from a tester's lead, on real processes.

**How it showed.** A table that compressed well was imported with `--policy` and promoted. Once its source was written off, retention deleted rows.

**Cause.** As in guilds-6: sealed events don't compress, and the imported ones counted at their sealed size.

**Fix.** Promotion exempts them as a restore does. They go once later events fill the limit by themselves.

**Test.** `ImportedTableTest.aTableWithinItsLimitOfSizeKeepsItsRowsThoughTheyAreSealed`.

**Cost.** Such a stream can take its limit, and what was imported besides.
