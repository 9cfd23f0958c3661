# hunch-101: restored images elect a deposed leader, whose replaced keys come back

**Found by** the fixer of keys and recoveries (a model), looking for [storm-1](bug-storm-1-recovery-committed-a-deposed-leaders-entries.md)'s mistake elsewhere.

**How it showed.** In the simulator, a shard's leader was cut off with a new key in its log, and every node was imaged at once. Its successor gave that person another key. After the images were put back, a kept event failed as altered, where it should have been marked as lost. If the successor had made no more keys than that, there was no alarm. By reading, an erasure can miss the real key, as in storm-1.

**Cause.** The restored replicas hold an ordinary election, which the longest log wins and commits. Only a recovery reads the successors' notes, and the keepers compare only the number of rows.

**Still open.** No fix has been built. A replica on a disk that is known to be old could read the notes before it campaigns, and wait for `key-shard recover` if they name any of its entries. That puts the keepers into a shard's election, and was found too late to be tested.
A check after the election would not do, since the followers hand the keys out as soon as they are committed.

**Test.** `DeposedKeyShardTest.imagesOfEveryNodeFromThatMomentDoNotBringAReplacedKeyBack` is expected to fail.
