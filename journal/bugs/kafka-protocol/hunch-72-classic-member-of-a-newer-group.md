# hunch-72: a classic member could subscribe to a hidden stream in a group of the newer protocol

**Found by** the tester of clients (a model), by reading.

**How it showed.** Its join was let through. There the coordinator assigns whatever is asked for, which shows that the stream exists and how many partitions it has. No event could be read.

**Cause.** Only the newer protocol's heartbeats were checked against the user's grants.

**Fix.** A classic join that names a hidden stream is refused if the group is of the newer kind. Refusing it in every group would end programs that subscribe to more than they may see, and work today. Taking the stream out of the assignment would leave it unread in silence once it was granted.

**Test.** `AccessTest.aClassicMemberIsNotAssignedAHiddenStreamByTheCoordinator`.

**Cost.** Such a join waits for a look at its group. A group that changes its kind between that look and the join is not covered.
