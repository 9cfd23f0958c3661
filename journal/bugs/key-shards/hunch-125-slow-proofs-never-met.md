# hunch-125: slow proofs of keys stalled retirement

**Found by** a tester (a model), by reading. It was shown in the simulator, with a sleep put into each shard's pass.

**How it showed.** With three shards whose passes took 90 to 112 s, retirement had not ended after 30 minutes. At 35 to 44 s it ended at once.

**Cause.** Since [storm-2](../migration/storm-2-retired-on-an-old-proof.md) a shard answers from a pass for 20 s, and then makes another. A proof needs every shard's answer within one call, and their turns rarely met.

**Fix.** A pass answers for ten times as long as it took, if that is more. The same case then ended in 120 s. Each answer still needs a leader with the same, whole table, which is what storm-2 lacked.

**Test.** `BulkKeysTest.aSlowCheckAnswersForLongEnoughToMeetThoseOfOtherShards`. It checks how long a slow pass answers, not the stall.

**Cost.** Where a pass takes over 2 s, a fault of the master key that comes while retirement waits is noticed later.
