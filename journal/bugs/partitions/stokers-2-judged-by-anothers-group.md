# stokers-2: a consumer was judged by another consumer's group

**Found by** the tester of the fixes to memory and lag (a model). It came from executors-2's fix.

**How it showed.** A stopped consumer that had once looked up another's position was shown as not behind. A job that had caught up was shown 50 behind.

**Cause.** Whether a consumer had got no position was one flag. Once it was set, every group that the consumer had asked counted.

**Fix.** `AskedGroups` keeps that for each group.

**Cost.** None. A group that lacks a position for one of the partitions that it is asked for still counts.

**Test.** `MembersLagTest.aLookAtAnotherConsumersGroupDoesNotMoveAJob`.
