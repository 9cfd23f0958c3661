# clocks-1: `key-shard recover` can drop keys that the survivor has

**Found by** the tester of the fixes to the core (a model). The fix of storm-1 caused it.

**How it showed.** A shard's leader sent 20 new keys to both followers, and heard no answer. They committed them, the append was acknowledged, and both lost their disks. After the recovery the 20 people's values were marked as lost.

**Cause.** The survivor can't tell whether its successor committed those keys, or others in their slots, so it drops them.

**Still open.** The fix of storm-1 stays for key shards, as its bug was worse: a false `erased`, and consumers that wait for ever. That also takes only a plain cut, where this one loses just the keys that were in flight, says so, and gets them back from a backup that has them.
The keepers could tell the two cases apart if they recorded a hash of the rows beside their number. That has not been tried. `DeposedSurvivorTest.soDoesAKeyShard` is expected to fail.
