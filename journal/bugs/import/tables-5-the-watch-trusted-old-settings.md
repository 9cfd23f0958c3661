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

**What remained.** Kafka keeps no history of settings, so a value that is lowered and raised again between two looks can't be learnt from it.

**Tests.** `ImportedTableTest`: `anImportThatMayHaveMissedATombstoneStops` (the topics `lowered` and `hidden`), and `anImportThatMayHaveMissedOneBeforeAnUpgradeStops`, with the real 0.3.0.

**Cost.** Each node asks for settings and writes its levels every 30 s, and asks once a second for topics that have gaps. An import of a compacted topic that 0.3.0 began
more than `delete.retention.ms` ago stops at the upgrade if it has any gap, even a harmless one.

## The second fix: compare the tables

**How it showed.** With the cluster down, a test lowered the setting, deleted a row, let Kafka clean, and raised the setting again. Promotion succeeded, with the row. Turning `cleanup.policy` to `compact` and back would do the same.

| option | verdict |
|---|---|
| Look more often | No look is made while the cluster is down. |
| Compare the live keys after any gap | A transactional table ends with a marker, so a whole reading would fall in every promotion's stop of writes. |
| Read uncommitted, to explain transactions' gaps | Shows aborted events, but a marker and a lone tombstone still look alike. |
| Both of the options that the first fix passed over | Chosen. The first is exact, and the second makes it rare. |

**Fix.** `Level`, `LevelWatch`, `TombstoneWatch` and their table are gone, and no clock or `delete.retention.ms` is read.

- At a gap the comparison fetches the batches itself. If they follow on from each other, and each has as many records as offsets, the cleaner took nothing. Otherwise it notes a *hole*, unless we had copied all that is missing.
- After a hole, both logs are read side by side. Kafka removes a row only for a later record of its key. So a row that the source lacks, with no later record in either log, was deleted by a tombstone that we never saw.
- Only the keys of rows that the source lacks are held, as 16 bytes of a keyed hash, in at most a 64th of the node's memory. More take a reading for each slice of the keys.
- 0.3.0's rows say nothing of holes, so all their gaps count, once. An import that missed only what no longer matters is now promoted, where it used to stop.

**Wrong at first.** Each slice drew its own secret for the hash, so a key could fall in none. The random test with 128 bytes of memory found that.

**What can't be known.** Whether a row that the source has *trimmed* was deleted first. A stream with retention keeps it as long as its undeleted neighbours, which the source has lost too. One that keeps everything stops, though it may have missed nothing.
The stop now comes after the gap is copied, and not before, so a consumer that has moved can read past it. It held the deleted row either way.

**Tests.** `ImportedTableTest.anImportThatMissedATombstoneStops` replaces the first test above. It lowers and raises the setting for seven kinds of import, and tries to promote each until it has stopped. Without the fix the first is promoted.
`anImportThatMissedOnlyWhatNoLongerMattersIsPromoted` and `transactionsGapsCostNoReadingOfTheTable` are beside it. `OrphanRowsTest` holds the verdict against the two folded tables, for 500 random histories.

**Cost.** A topic that has been cleaned is read a third time, once its history is compared, and again whenever the import falls behind the cleaner. Transactional stretches are fetched a third time, but not decompressed. `--max-rate` counts neither.
Promotion asks the source one question fewer. The fetch uses classes of Kafka's client that aren't its public interface.
