# menders-1: lost disks that came back undid a partition's restore

**Found by** the tester of restores (a model), in a simulated test.

**How it showed.** A partition was restored in place, and took an event at offset 34 × 10^12. Then its nodes were started on their old folders, as when a volume that seemed lost is mounted again. They elected a leader, and gave the next event offset 2. The acknowledged event was gone with no alarm, and a consumer that had read it would have missed every new one.

**Cause.** Each old disk was the last that its witnesses had heard of, so it was trusted. Nothing compared its log with the restore, and only a log with no producer's event skipped to the restore's era.

**Fix.** The restore's row has the number of the partition's last recovery before it. A leader whose log has been through no later one serves nothing, is not backed up, and raises `partition-replaced`. An operator can recover it, and it then skips past the restored log.

The number has since moved to `RecoveryCount`, and [guards every recovery](../partitions/given-up-disks-took-an-event.md).

We first went by the leader's term. But two old replicas that hear of the restore's term can elect each other in it, and would then have used the restored log's very offsets. So `LastRecovery` looks for the entry that a recovery's survivor writes.

**Test.** `PartitionRestoreTest.oldDisksThatAreFoundWaitForARecoveryAndThenPassTheRestoredLog`, and `norDoTheyTakeAnythingOnceTheyHaveHeardOfTheRestoresTerm`.

**Cost.** One comparison for each append and fetch.
