# bilges-2: unused groups kept every consumer from joining

**Found by** the tester of the bounds on memory (a model).

**How it showed.** About 28,000 short jobs filled the offsets' room of 1,024 MB nodes. Six older groups then read nothing. In 0.4.0 they read.

**Cause.** [heaps-2](heaps-2-endless-joins.md)'s fix counted every row that is no offset as a member's, and empty groups keep such rows.

**Fix.** `GroupShard` weighs a group's own rows apart from its members'. A classic group's one row is a member's only while it lists any.

That alone would let new groups pile up without bound, since each leaves rows until the coordinator's next sweep. So once groups overfill the room by 1/64 of the memory, only those that have offsets take members. The others could commit nothing then.

**Test.** `GroupShardTest.groupsWhoseMembersHaveLeftKeepNoneOut` and `newGroupsOverfillTheRoomOnlySoFar`.

**Cost.** Each replica decodes a classic group's row when it changes. After a flood of new groups into a full room, a group with no offsets waits for the sweep, up to ten minutes.
