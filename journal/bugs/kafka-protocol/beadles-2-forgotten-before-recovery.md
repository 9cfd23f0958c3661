# beadles-2: a group that asked before `recover-all` made the cluster forget another, which then skipped events

**Found by** the tester of the fixes to recoveries (a model).

**How it showed.** On real processes, two `--start latest` groups of one row of `BegunGroups` began after the nodes were imaged. One asked for its position between the restore and `partition recover-all`. Afterwards the other was given the end, past five new events.

**Cause.** `GroupStarts.makeRoomFor` takes a neighbour with no position for a deleted group, and forgets it. Restored group shards serve before the recovery, so the name was gone before `DoubtedStarts` could note it.

**Fix.** A group makes room only once it has its partitions' ends. A restored partition tells its end only after its recovery, which first notes the stream's groups.

**Not taken.** Forgetting only when the row is full. Expired groups would pile up to 6 MiB for each stream, and a takeover would give each a position.

**Test.** None in the suite. The script that showed it now passes on real processes. A test with images was written too late to be shown steady, and was left out.

**Cost.** None. A group whose ends were stored while its consumer had no declared start asks no partition, so it can still make room before a recovery.
