# dusk-1: putting the newest disks back does not bring the partitions back

**Found by** the tester of the last fixes (a model).

**How it showed.** Every log node was started on an old image by mistake, and then on its newest disk again. The partition stayed without a leader, and `disk-rolled-back` called those disks old. `partition recover-all` brought all events back, and skipped offsets.

**Cause.** Not traced. Probably the run on the images leaves later counts with the witnesses, so the newest disks are judged old in their turn.

**Still open.** No fix has been tried. `testing/bugs/dusk/dusk-1.py` shows it.
