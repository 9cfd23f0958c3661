# disks-7: a quiet partition's last file never expired after a change of leader

**Found by** the tester of disks (a model).

**How it showed.** Events were served long past their retention.

**Cause.** As in [disks-6](disks-6-end-of-quiet-log.md), the file seemed to end in entries that were not applied.

**Fix.** Retention and `stream trim` go by Raft's applied index.

**Test.** `PatrolTest.aQuietPartitionExpiresAfterAChangeOfLeader`.

**Cost.** None.
