# legatees-1: a restart with a wrong clock ended alarms about past events

**Found by** the fixer of takeovers and clocks (a model), in the simulator, from a lead.

**How it showed.** `damaged-range` was raised, and its node restarted with its clock an hour later. The alarm was gone for good.

**Cause.** `PastAlarms` dated each alarm, and worked out what it had left, by the node's own clock. It then saved only those that were left.

**Fix.** Both go by the cluster's time. Until that is known, the saved alarms stay on disk as they were.

**Test.** `PastAlarmsTest.soItDoesIfTheClockIsWrongWhenItIsRaisedOrAtAStart`.

**Cost.** None.
