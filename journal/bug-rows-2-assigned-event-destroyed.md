# rows-2: after a restore from images, a living person's assigned event was destroyed

**Found by** the tester of the recovery procedures (a model). It has the cause of [rows-1](bug-rows-1-assignment-lost-in-recovery.md), which tells how it showed, the fix and the cost.
Its test is `RecoveredAssignmentsTest.itIsStillTheirsThoughTheQuarantineKeyWasDestroyed`.
