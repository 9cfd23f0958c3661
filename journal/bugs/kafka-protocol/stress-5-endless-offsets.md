# stress-5: committed offsets grew until the cluster hung

**Found by** the reviewer of limits (a model).

**How it showed.** At 4.5 million offsets, under ever new group ids, appends went unanswered.

**Cause.** Every replica holds every row on its heap, and nothing weighed them.

**Fix.** `GroupRoom` gives them an eighth of the memory, and raises `offsets-large` at three quarters. When it is full, a commit may only replace offsets. Restores and imports are not refused.

**Test.** `GroupShardTest.theRoomFillsAndEmptiesWithTheRows` covers the weighing and the alarm. Only the reproducer has shown the refusal.

**Cost.** A cluster that already has more keeps them, and takes no new ones.
