# legatees-5: one damaged chunk cost a takeover every newer key

**Found by** the fixer of takeovers (a model), on real processes, from a lead.

**How it showed.** The newest backup had 31 sound keys, and a damaged chunk of schemas. With `--keys-from`, the takeover loaded one key, and destroyed the slots of the rest.

**Cause.** `KeySource` took or passed over a backup whole.

**Fix.** It loads what is sound in every backup there. `key-shard recover` shares this.

**Test.** `TakeoverTest.oneDamagedChunkCostsNoOtherShardItsKeys`.

**Cost.** It reads every backup's keys at that destination. A table has no gaps, so a shard's keys still end at the first that no backup has whole.
