# dusk-1: putting the newest disks back does not bring the partitions back

**Found by** the tester of the last fixes (a model).

**How it showed.** Every log node was started on an old image by mistake, and then on its newest disk again. The partition stayed without a leader, and `disk-rolled-back` called those disks old. `partition recover-all` brought all events back, and skipped offsets.

**Cause.** An image that is found old raises its count past the highest that a witness has heard (`StoredCount.atLeast`), and goes on reporting. A witness keeps one count for each disk id, which an image shares with its original.
So the newest disk starts below the count that the keepers have, like any image. Its partitions' replicas are then behind, and a majority of those elects nobody.

**A limit, and no bug.** The newest disks do lack whatever the run on the images did. The verdict is right whenever the run on the images acknowledged anything: after `partition recover-all` there, the newest disks lack its events, and must not serve.
The keepers can't tell the two cases apart. That run can't be kept out of their count either, since its controller, consumer groups and key shards do go on. It would take a second count for partitions, in every report and in the witnesses' file.
Waiting loses nothing, and one command ends it with every event kept. So it left the known issues for the manual, and its script, which demanded that no command be needed, was deleted.

**What changed.** The manual and the alarm said that the newest disks make the command needless. They now say to put those back first, that the alarm stays, and that `partition recover-all` then loses none of their events.
`RestoredTogetherTest.theNewestDisksLoseNoEventIfTheyArePutBackBeforeTheRecovery` tests the limit as the manual states it.
