# clocks-2: `partition recover` threw away an acknowledged event that the survivor had

**Found by** the tester of the fixes to the core (a model). The fix of storm-1 caused it.

**How it showed.** A leader sent a batch to both followers, and heard no answer. They elected, committed it and acknowledged it, and then lost their disks. The recovery deleted the last copy.

**Cause.** A recovery dropped whatever a deposed leader had not itself committed.

**Fix.** That fix is undone, as the loss is worse than what it prevented. Key shards have [another](../key-shards/clocks-1-recovery-drops-right-keys.md).

**Test.** `DeposedSurvivorTest.itKeepsWhatItsSuccessorCommittedUnknownToIt`.

**Cost.** A recovered partition may again have unacknowledged events at offsets that its lost successor gave to others. The survivor sees the same in both cases. Moving such events past the skipped offsets would lose nothing and reuse none, but repeats them for whoever had read them, and was not tried.
