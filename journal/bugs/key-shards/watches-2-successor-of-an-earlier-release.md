# watches-2: in an upgrade, a key shard's recovery committed replaced keys again

**Found by** the tester of the fixes for keys and clocks (a model). The second fix of [storm-1](../raft/storm-1-recovery-committed-a-deposed-leaders-entries.md) caused it.

**How it showed.** An upgraded leader was cut off, and its successor on 0.2.0 made other keys. After the recovery from the first, consumers waited for ever at an event that "was altered".

**Cause.** That fix removed the marks of abandoned entries, and took the lack of a note to mean that no successor had proposed anything. Earlier releases leave no notes.

**Fix.** The marks are back, for a key shard's leader that steps down before the switch. That is judged when it steps down, since the switch may come before the recovery.

**Test.** `DeposedSurvivorTest.norIfTheSuccessorRanAReleaseThatLeavesNone`.

**Cost.** One optional field in `committed-entries`. Until the switch, clocks-1 and the first 4 s of storm-1 remain.
