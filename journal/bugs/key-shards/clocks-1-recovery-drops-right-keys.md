# clocks-1: `key-shard recover` can drop keys that the survivor has

**Found by** the tester of the fixes to the core (a model). The fix of storm-1 caused it.

**How it showed.** A shard's leader sent 20 new keys to both followers, and heard no answer. They committed them, the append was acknowledged, and both lost their disks. After the recovery the 20 people's values were marked as lost.

**Cause.** The survivor could not tell whether its successor had committed those keys, or others in their slots, so it dropped them.

**Fix.** The successor leaves a note with the keepers that tells the two apart. See [storm-1](../raft/storm-1-recovery-committed-a-deposed-leaders-entries.md).

**Test.** `DeposedKeyShardTest.aKeyThatItsSuccessorCommittedIsKeptThoughLaterOnesAreLost`.
