# trails-8: a `--start latest` group skips events after a recovery has lost its only position

**Found by** the fixer who tried the testers' leads (a model). **Open.**

**How it showed.** On real processes, a group began at offset 0 while one node was down, and an event was appended. The two other replicas of its shard were lost. After `partition recover-all` the group was given offset 1. The manual says only that events are read again.

**Cause.** `GroupStarts` takes a group with no position for a new one. `BegunGroups` has its name, but only a takeover reads that.

**Weighed, and not tried.** Such a group could go on from the log's start, but that replays history which it had declined. It could wait under `group-waiting`, but a deleted group stays in `BegunGroups` too, so deletions must first be recorded there.

**Test.** `testing/bugs/run trails-8`, which is expected to fail.
