# trails-8: a `--start latest` group skipped events after a recovery had lost its only position

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** On real processes, a group began at offset 0 while one node was down, and an event was appended. The two other replicas of its shard were lost. After `partition recover-all` the group was given offset 1. The manual said only that events are read again.

**Cause.** `GroupStarts` took a group with no position for a new one. `BegunGroups` had its name, but only a takeover read that.

**Fix.** Before a shard of the consumer groups is recovered, its begun groups are recorded in `DoubtedStarts`. So are a stream's before one of its partitions goes on with no sound replica, since nodes that were restored together lose positions with no recovery of the shard. Such a group waits under `group-waiting` wherever it lacks a position, until its offsets are set or it is declared `earliest`. A partition that is added later is not in doubt. Deleting a group now forgets its name, so that it can begin afresh.

**Not taken.** Going on from the log's start, which replays history that the group had declined. Keeping first positions in the metadata, which would need a value for each group and partition.

**Test.** `LostPositionsTest`, on real processes, and `DoubtedStartsTest`. The old script demanded the first offset, and now times out while the group waits, so they replace it.

**Cost.** After a recovery, a group also waits for a partition that it had never asked about, or whose offset was deleted on purpose. So does one that was deleted while the controller was away. Deleting a group waits up to 0.5 s for the controller.

**Since 0.6.0** this is replaced by [one row for each stream and group](../../group-origins.md). A group is told its first position only once the keepers have it, and goes on from there after a loss. That closes the two gaps that were left: a group that began while the controller was away, and a recovery before the switch.

**Since 0.7.0 (trails-8, owned-15).** A commit is stored, then recorded, then answered. The row names each partition that has had one, so a group also waits where it has lost only some. See [the design](../../group-origins.md#first-commits-wait-for-the-keepers). The tests are `LostPositionsTest`, which no longer sleeps before its disaster, and `GroupPlacesTest`. The former used to demand that a new group's commit succeeds with the keepers frozen, which was the bug. It now demands that of a recorded group, and that a new one's waits.
