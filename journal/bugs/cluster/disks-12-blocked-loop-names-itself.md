# disks-12: a node whose disk blocked writes went on naming itself the leader

**Found by** the tester of disks (a model).

**How it showed.** With the leader's disk frozen, 9 of 20 new producers couldn't write, though another node led.

**Cause and fix.** The Raft loop hung in a write while the listener ran on, and gave out the replica's last status as fresh. `LeaderFinder` now ignores its own replicas once that loop has not turned for 3 s, and asks the others.

That left requests that were already there to wait for the clients' own time limits. So the stuck node now closes its clients' connections every 3 s, and raises `node-unfit`. It still accepts new ones, so a client that knows only its address learns who leads. All three ask `GroupHost.isStuck`.

**Tests.** `MembersTest.aNodeWhoseRaftLoopIsBlockedStopsNamingItsReplicasLeaders`, and `StuckNodeTest`.

**Cost.** A clock reading for each tick of the Raft loop.
