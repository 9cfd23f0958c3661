# disks-8: damage outside partitions' entries gathered unseen

**Found by** the tester of disks (a model).

**How it showed.** One bit was flipped in a key shard's log on each node in turn, while the cluster stayed `healthy`. A restart then lost the keys. Deleting a partition's file on each did the same to its events.

**Cause.** Only partitions were patrolled and mended, and only through files that were already open.

**Fix.** The patrol and the mending moved below the partitions, to `Patrol` and `Upkeep` in `raft` and `Mending` in `segment-log`, and cover every group. They check each file's name and header, the log's start, the members and the snapshot. A damaged log keeps the cluster from `healthy`.
Entries that no peer has any more are cut away: the replica takes a snapshot, and its first file is written again from the first entry that is needed. Placeholders were considered, but after a restart Raft could have sent them to a peer.

**Test.** `PatrolTest.oneFaultOnEachNodeInTurnLosesNothingAtTheNextRestart` and `damageInEntriesThatNoReplicaCanGiveIsCutAwayOnceTheyAreNeedless`.

**Cost.** Keepers and controllers now read up to 4 MB/s too. A start still drops what follows damage, so damage on every replica within one round of the patrol, followed at once by a restart, is still a loss.

**Votes** were left out at first, as a tester (a model) suspected from reading. With one bit flipped in each replica's vote, a restart left the group with no leader for good. The patrol now writes a bad vote again from memory, and the same test has that fault.
A closed replica mends nothing, or a late step could have put a vote into a deleted folder.
