# beadles-1: after all nodes are restored, a `--start latest` group skips events of a stream that was made since the images

**Open.**

**Found by** the tester of the fixes to recoveries (a model).

**How it showed.** On real processes, the log nodes were imaged, a stream was made, and a group began at its end. After a restore and `partition recover-all`, five events were appended. The group was given the offset after them, with no alarm.

**Cause.** `DoubtedStarts.noteStream` is called only when a partition is recovered. Such a stream's empty replicas begin their log again by an election, so nothing puts its groups in doubt.

**Why it is open.** It was found at the end of the work on 0.5.0, and no fix was tried. Two were weighed. Noting such streams in `recover-all` is too late, since they don't wait for it. Making every group in `BegunGroups` wait when it lacks a position would also stop those that have expired. The note belongs where the partition learns that its log began again, before it first tells its end.

**Test.** `testing/bugs/run beadles-1`, which is expected to fail.
