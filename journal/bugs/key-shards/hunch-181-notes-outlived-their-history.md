# hunch-181: after a restore, a power cut could drop acknowledged keys

**Found by** the fixer of keys (a model), while tracing [hunch-180](hunch-180-a-recovery-on-images-disowned-newer-keys.md). The page of hunch-101 had it as a cost.

**How it showed.** In the simulator, a shard had several elections and made a key, and was then restored from older images and recovered. It made another key, and the log nodes lost power. They elected a leader before the keepers had vouched for them. That key was dropped, and `keys-lost` was raised.

**Cause.** The restored shard used its terms again. A note from the history that was given up had a later term, and so passed for a successor's.

**Fix.** Before its first key or tombstone, a leader reads the notes, confirms that it leads, and deletes those of later terms. None can be its successor's, and its table is whole, so their history has been given up.

**Test.** `OtherHistoryTest.aLeaderOfTheHistoryThatWasGivenUpCostsNoKeyInAPowerCut`.

**Cost.** A leader's first new key or erasure waits for one more read from the keepers. By reading, a deletion that is delayed until a successor has reached that very term would delete its note. Until the first key or tombstone, an old note can still drop a recovery's last 2 s, which must then be run again.
