# heaps-2: joins with large metadata stopped their coordinator

**Found by** a model that listed where a node holds bytes. The fixer of memory (a model) showed it on real processes.

**How it showed.** One client joined 1,200 groups with 2 MB of metadata each, and never synced. A node of 0.4.0 with 1,024 MB ran out of heap after accepting 345.

**Cause.** Only offsets were ever refused, and a member was not even weighed until its group had synced.

**Fix.** `UnsyncedJoins` weighs members from their join. While the groups' room is full and members have 1/64 of the memory, new and large ones are told to try again. Under the same load the node accepted 68, peaked at 673 MB, and took a new member once those had expired.

**Test.** `GroupShardTest.membersFillTheRoomUntilTheyFallSilentAndOffsetsAloneKeepNoneOut`.

**Cost.** One client that fills the room keeps others' new members waiting. `offsets-large` is raised first.
