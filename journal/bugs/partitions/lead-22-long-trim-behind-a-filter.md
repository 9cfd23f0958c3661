# lead-22: a long trim made a filtered group skip an event

**Found by** a reviewer of the known issues (a model), from a caveat in the manual, and then with a script.

**How it showed.** One trim took 2,050,000 events that a group didn't want. The group was out of range, reset to the end, and missed a wanted event that was still there.

**Cause.** [The search before a deletion](wire-5-filtered-commit-under-another-leader.md) read only the last two million offsets, to keep a first trim short. It also forgot all that it knew if one read failed.

**Fix.** It reads everything, and a deletion waits while it can't. A search that has failed goes on from where it was, under the same leader.

**Rejected.** Logging the search's progress would outlast a leader. But a wanted event that it has passed would count as deleted long before it is, and for good if a hold then stopped the trim.

**Test.** `SkippingTest.itDoesSoHoweverManyOffsetsOneTrimTakes` and `aTrimWaitsWhileItCannotReadWhatItDeletes`.

**Cost.** With a filtered consumer, a trim takes as long as reading what it deletes, so its command may time out and need running again. Events that no replica can read are deleted only while no consumer has `--types`.
