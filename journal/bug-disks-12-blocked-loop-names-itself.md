# disks-12: a node whose disk blocked writes went on naming itself the leader

**Found by** the tester of disks (a model).

**How it showed.** With the leader's disk frozen, 9 of 20 new producers couldn't write, though another node led.

**Cause and fix.** The Raft loop hung in a write while the listener ran on, and gave out the replica's last status as fresh. `LeaderFinder` now ignores its own replicas once that loop has not turned for 3 s, and asks the others.

**Still open.** The stuck node keeps its clients' connections, so requests that are already there wait for the clients' own time limits.

**Test.** `MembersTest.aNodeWhoseRaftLoopIsBlockedStopsNamingItsReplicasLeaders`.

**Cost.** One timer a second on the Raft loop.
