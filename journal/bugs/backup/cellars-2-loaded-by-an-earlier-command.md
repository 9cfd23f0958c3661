# cellars-2: after a takeover, a limit of size still deleted migrated rows if 0.4.0's command had loaded them

**Found by** the tester of the operator's tools (a model).

**How it showed.** A drill that 0.4.0 had made was upgraded and took over. One pass then deleted 47,061 of a table's 80,000 rows.

**Cause.** [tellers-2](../backup/tellers-2-restored-history-over-its-size.md)'s fix relied on the command to make a call as it loaded.

**Fix.** The cluster notes the ends itself, as the takeover completes.

**Test.** `IncrementalTest.migratedHistoryThatCountedTowardNoLimitOfSizeOutlivesATakeover`, whose command now loads as 0.4.0's does.

**Cost.** None.
