# quorum-5: a restored partition deleted its plaintext though the keys of its sealed copy were lost

**Found by** the tester of the core (a model).

**How it showed.** The log nodes' images were from after a backfill, and the key shards' from before it. The migration had since retired. After both recoveries the partition deleted its plaintext within seconds, and 20 living people's values were lost.

**Cause.** A partition that is behind its migration retired as soon as its ranges were verified. The proof of keys belongs to a stage that the controller had passed. The fix that let partitions catch up had this gap.

**Fix.** A partition that has ever been recovered goes through that stage by itself before it deletes, and redoes whatever fails, once in each term. Resealing all of its history without asking the shards was the first idea. It has no end if a key is lost again, and it proves nothing.

**Test.** `KeyProofTest.aRecoveredPartitionProvesItsKeysAgainThoughTheControllerIsPastThat`. `RestoredTogetherTest.aMigrationAndAnErasureSinceTheImagesStillHold` had expected the plaintext to go while a shard still lacked rows. It now runs `key-shard recover` first, as the manual says, and asserts all that it did.

**Cost.** Such a partition keeps its plaintext, and holds erasures up, until the key shards are recovered too.
