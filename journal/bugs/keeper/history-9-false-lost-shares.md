# history-9: `lost-shares` named every keeper's disk after one was replaced

**Found by** a run of `testing/history` with TLS, seed 90417.

**How it showed.** One keeper started on an empty folder. For some seconds the alarm told the operator to bring back or destroy all five disks, four of which were in use.

**Cause.** Just after the new root, no keeper had yet confirmed that it had destroyed its old share, and the alarm counted them all.

**Fix.** It counts only disks that are out of reach or replaced. What an erasure waits for is unchanged.

**Test.** `KeeperAlarmsTest.oneLostDiskIsNeverTakenForEnoughToOpenAnOldRoot`.

**Cost.** None.
