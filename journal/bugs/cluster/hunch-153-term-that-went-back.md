# hunch-153: a node that kept running saw no leader after a group's term had gone back

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** A group's replicas were all restored from images, and elected a leader in an earlier term. A node that had not restarted could not name that leader.

**Cause.** `LeaderFinder` ignored every term below the highest that it had seen, for good.

**Fix.** If it asks the replicas and none confirms its term, and none has for 10 s, it forgets the term. The next question finds the leader.

**Test.** `MembersTest.aNodeThatKeptRunningFindsALeaderWhoseTermHasGoneBack`.

**Cost.** After that it may believe a deposed leader for a moment, as a node that has just started may.
