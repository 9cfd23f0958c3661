# rows-2: after a restore from images, a living person's assigned event was destroyed

**Found by** the tester of the recovery procedures (a model). It has the cause of [rows-1](bug-rows-1-assignment-lost-in-recovery.md), which tells how it showed, the fix and the cost.
Its test is `RecoveredAssignmentsTest.itIsStillTheirsThoughTheQuarantineKeyWasDestroyed`.

**Still open.** The metadata keeps an assigned event only within 4 MiB for the cluster, and until its stream is next migrated. Otherwise the recovery seals it afresh from the quarantine key, and if that is destroyed too, it reads as erased. The backup that `destroy` requires, if the stream has any, still has it.
A fix would keep every assigned event outside the log's disks, sealed again at each migration. That was not tried, for lack of time. `RecoveredAssignmentsTest.itIsStillTheirsAfterBothALaterMigrationAndTheDestructionOfTheKey` is expected to fail.
