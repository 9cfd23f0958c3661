# tools-1: `healthy` did not wait for migrated history

**Found by** the tester of the operator's tools (a model).

**How it showed.** Three disks were replaced in turn, each after `healthy`. Most of a migrated stream was lost, with no alarm.

**Cause.** `healthy` looked only at Raft logs. Range files travel outside the log.

**Fix.** A hosted replica now says whether it is whole, and a node counts those that aren't, or are still opening, in its report. `HistoryWatch` answers for a partition, which is also not whole while a damaged log file is unmended.
A follower's own report is not enough: it is a second old, and an emptied replica lacks nothing that it knows of until its snapshot arrives. So the leader also asks each member that has been out of sync.
A file that no peer gives for 20 s raises `missing-range`.

Votes are not withheld, since one lost file would then stop the partition for good. `partition recover` still ranks by the log alone: the chosen replica pulls files from the others as they rejoin, whereas entries that it lacks are gone.

**Test.** `HealthyTest.aReplicaOnAnEmptyDiskIsNotHealthyUntilItHasTheMigratedHistory`.

**Cost.** `healthy` comes a second or two later after a restart, and as late as the copy takes after a new disk. A backfill that leaves a replica more than 4 s behind is not healthy.
