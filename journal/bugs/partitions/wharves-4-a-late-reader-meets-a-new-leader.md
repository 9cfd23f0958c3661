# wharves-4: a late reader that meets a new leader is served as a replay

**Found by** the tester of failures at scale (a model).

**How it shows.** Two readers were frozen for 15 s on full cores. The one whose leader stayed caught up in 9 s, and the other in 33. With more load it never did, and retention overtook it. It is the likely reason why consumers read 73% of their share in [the hour at peak](../../an-hour-at-peak.md).

**Cause.** Only a fetch sets `ConsumerProgress.followedFrom`, so a new leader takes the reader for a replay, and serves it on the bulk threads.

**The bug is still open.** Proposed: a follower notes the positions that its leader shares. In a trial both then caught up in 12 s. That does nothing for a restarted node.

**Test.** `testing/bugs/partitions/wharves-4.py` is expected to fail. It needs six cores.
