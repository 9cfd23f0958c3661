# tellers-2: after a takeover, `retention.bytes` deleted most of a migrated stream

**Found by** the tester of the fixes to transactions and tables (a model).

**How it showed.** [guilds-6](../partitions/guilds-6-migrated-table-over-its-size.md)'s table kept its 80,000 rows through its migration. After a backup, a takeover and one pass, about 46,000 were gone.

**Cause.** History is exempt from the limit by lying before the marker. A restored partition has no marker, so all of it counted, at its sealed size. That held for logs as well as tables.

**Fix.** A restore notes where each partition of a sealed stream with such a limit ends. What lies below is treated as history is. Carrying the marker itself would have needed a new member in the manifest, which earlier backups lack.

**Test.** `IncrementalTest.migratedHistoryThatCountedTowardNoLimitOfSizeOutlivesATakeover`.

**Cost.** After a takeover, such a stream can take its limit and the restored events besides, even if it was never migrated.
