# tables-5: the watch for missed tombstones trusted the settings of the import's first day

**Found by** the tester of compaction (a model), from the code, after the fix of [tables-1](tables-1-keep-all-missed-tombstones.md).

**How it showed.** An import of a compacted topic went on past a tombstone that the source had removed, and its table kept the deleted row. There were three ways:
`delete.retention.ms` was lowered after the import began, the source denied DescribeConfigs, or 0.3.0 had begun the import.

**Cause.** One for all three: the watch read our stream's copy of the setting, and did nothing without one. The danger is the source's.
Reading it again showed two more faults. A log that a recovery had shortened kept its newer level, and a topic's new partition counted as behind since the import began.

**Options.**

| option | verdict |
|---|---|
| Compare the live keys of both logs | Exact, and needs no setting. It reads the whole source again after any gap, and every transaction leaves one. Not built. |
| Tell compaction's gaps from transactions' | Would spare transactional topics whose settings are hidden. Kafka's consumer hides markers, so it needs a fetcher of our own. Not built: the manual has always asked for DescribeConfigs. |
| Assume Kafka's default for hidden settings | A guess, and wrong for exactly the topics at risk. |
| Ask the source | Chosen. |

**Fix.** Every imported partition has a `Level` from its first moment, with the lowest setting seen since. `LevelWatch` renews them on a thread of its own, for all topics in one request.
At a gap the copier asks for the settings, and waits if they are hidden. A partition with no level was copied unwatched. It gets one only once the comparison's counts show that it has no gap, or that it is too young to have lost a tombstone.
A first design had the copier wait for that verdict, which would have deadlocked: the comparison waits for the copier.

**What remains.** Kafka keeps no history of settings, so a value that is lowered and raised again between two looks can't be learnt from it. The manual says so.

**Tests.** `ImportedTableTest`: `anImportThatMayHaveMissedATombstoneStops` (the topics `lowered` and `hidden`), and `anImportThatMayHaveMissedOneBeforeAnUpgradeStops`, with the real 0.3.0.

**Cost.** Each node asks for settings and writes its levels every 30 s, and asks once a second for topics that have gaps. An import of a compacted topic that 0.3.0 began
more than `delete.retention.ms` ago stops at the upgrade if it has any gap, even a harmless one.
