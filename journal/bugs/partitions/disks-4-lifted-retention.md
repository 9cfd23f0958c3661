# disks-4: cut-off nodes deleted events by a retention that had been lifted

**Found by** the tester of disks (a model).

**How it showed.** Two nodes were cut off from the controller, and `stream alter --retain-for 0s` succeeded. The partitions that those two could commit in were emptied a minute later.

**Cause.** `Trimmer` went by the node's cached metadata, of any age.

**Fix.** Before each command of a pass, it asks the controller for the latest metadata, and stops unless both limits are the same. A trim that is confirmed just before an alteration commits may still follow it by a moment. Those events had expired under the old setting.

**Test.** `UpkeepTest.aLeaderThatHearsNothingOfTheControllerDeletesNothingByALiftedRetention`.

**Cost.** Retention waits while the controller is away, so a disk can fill meanwhile. Each trim costs a call.
