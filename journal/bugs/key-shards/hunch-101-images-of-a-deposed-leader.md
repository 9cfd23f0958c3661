# hunch-101: restored images elect a deposed leader, whose replaced keys come back

**Found by** the fixer of keys and recoveries (a model), looking for [storm-1](../raft/storm-1-recovery-committed-a-deposed-leaders-entries.md)'s mistake elsewhere.

**How it showed.** In the simulator, a shard's leader was cut off with a new key in its log, and every node was imaged at once. Its successor gave that person another key. After the images were put back, a kept event failed as altered, where it should have been marked as lost. If the successor had made no more keys than that, there was no alarm. By reading, an erasure can miss the real key, as in storm-1.

**Cause.** The restored replicas held an ordinary election, which the longest log won and committed. Only a recovery read the successors' notes, and the keepers compare only the number of rows.

**Fix.** A key shard's candidate that has uncommitted entries, and would win without a sound majority, first reads the notes and drops what was replaced (`ReplacedEntries`). The shard is then short of what the keepers recorded, and raises `keys-lost`.

The first try did so only on a disk that was shown to be old. It failed, since nobody had heard the deposed leader's later counts, and its disk was trusted. A check after the election would not do, since the followers hand the keys out as soon as they are committed.

**Tests.** `DeposedKeyShardTest.imagesOfEveryNodeFromThatMomentDoNotBringAReplacedKeyBack` and `butTheyKeepOneThatTheSuccessorCommitted`.

**Cost.** Such an election needs the keepers, and takes one more round. Notes from another history dropped keys that were right: see [hunch-180](hunch-180-a-recovery-on-images-disowned-newer-keys.md) and [hunch-181](hunch-181-notes-outlived-their-history.md).
