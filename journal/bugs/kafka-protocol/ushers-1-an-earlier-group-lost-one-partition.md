# ushers-1: a `--start latest` group from 0.5.0 skipped events in a partition that a backup had no position for

**Found by** a model that tested the fixes to groups' positions on real processes.

**How it showed.** Under 0.5.0 a group began in one partition before a backup, and in another after it. After a live upgrade and a takeover, two events were appended to the second. The group was given the offset after them, with no alarm. A partition that is added between the backup and the upgrade has the same shape. No release had this bug.

**Cause.** The conversion made such a group's row an ordinary one, which counts as lost only if the group has no position at all. So it was new to that partition, and was given the end.

**Fix.** Its row now says that it began in every partition, at offsets that nobody knows. It waits wherever it lacks a position. One -1 stands for them all, since a stream may have 100,000 such groups.

**Not taken.** Reading such a partition from its start, which replays history that the group had declined.

**Test.** `EarlierGroupsTest` and `GroupPlacesTest.oneThatBeganAtUnknownEndsIsNewToNoPartition`.

**Cost.** Such a group also waits, with no loss at all, if it first asks after the upgrade for a partition from before it. Setting its offset there ends the wait.

**That wait is still open,** and no test shows it. Proposed: wait only if a recovery has happened.
