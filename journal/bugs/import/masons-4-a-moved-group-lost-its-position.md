# masons-4: after the log nodes went back to images, a moved group skipped events

**Found by** the tester of the operator's tools (a model).

**How it showed.** A group stood at 50 at the source, moved, and committed 60. The log nodes went back to images from before that. The group had no position, began at the end, and raised no alarm.

**Cause.** `import-moves` said that the group had committed here, so the source was not asked. The keepers bring that row forward, while the group's shard goes back.

**What failed.** The first fix stamped the row with its shard's `RecoveryCount`. The script still showed the bug: after images only partitions wait for `recover-all`, and a shard of groups elects a leader with no recovery counted.

**Fix.** The row is needed only to keep the source's position from coming back after a deletion. It now says whether a client has asked for one, and otherwise the shard alone says whether the group has a position of its own. A group that has lost its commits follows the source again. If that is out of reach it waits under `group-waiting`, even after promotion.

**Test.** `RecoveredImportTest`.

**Cost.** Until the import is finished, fetching a moved group's position reads its shard, as an unmoved group's does.

**Limits.** A request to delete any of a group's offsets counts for all of its imports, even if it is refused. Such a group, or one with no position at the source, goes by `auto.offset.reset` if it then loses every commit, as on any stream. Before the switch to 0.5.0 every row counts as a deletion.
The deletion is noted before it is made, so that no crash brings the source's position back, and nothing takes the note back. No fix was tried. `DeletedPositionTest` is expected to fail.
