# tables-1, tables-3: `--keep-all` didn't know of compaction

**Found by** the tester of compaction (a model). The author's notes had named the first.

**How it showed.**

1. An import with `--keep-all`, or one altered with `--no-compact`, went on after the source had removed a tombstone that it had not copied. A consumer that folded the stream kept the deleted row.
2. `stream import --keep-all` succeeded for a compacted import that had begun without it, and changed nothing. After promotion, a pass would delete events that the operator had asked to keep.

**Cause.** `TombstoneWatch` asked whether the stream is compacted, though the danger is the source's compaction. The check of a repeated command compared only retention.

**Options.** The copier could ask the source for each topic's settings. That would follow later changes too, but adds a call that can fail to the copying of every topic. It was not built.

**Fix.** A compacted topic's stream always gets its `delete.retention.ms`, and the watch goes by that. The repeated command is refused, as it is for retention.
A source that denies DescribeConfigs is still not watched, and `import-status` says that its settings are unknown.

**Tests.** `ImportedTableTest`: `anImportThatMissedATombstoneStops` and `keepAllIsRefusedForAnImportThatWillBeCompacted`.

**Cost.** Such an import asks where the source ends, eight times in each `delete.retention.ms`. [tables-5](tables-5-the-watch-trusted-old-settings.md) later replaced the watch.
