# haste-1: after an amendment, an erasure missed an id's other form

**Found by** the tester of the main job's changes (a model), by reading the fix of [forms-3](../erasure/forms-3-a-form-in-unsealed-history.md).

**How it showed.** A stream was past `migrate writers`, and someone had been erased. An amendment then named its couriers. Erasing a courier's UUID without its hyphens said `erased`, with no word of the form that the history had, however often it was asked.

**Cause.** The search finds only forms that have keys, and an urgent pass of the scrub made none, since it was taken to repeat an earlier one. But an amendment puts every disk below the floor, so the first pass under the new policy is urgent too. It saved its filters, and later passes had no need to read the files.

**Wrong guess.** The first test used `Kim` and `kim`, and passed: that erasure made the scrub read the file again.

**Options.** Making keys in every urgent pass would let a lost key shard hold up the cleaning of any old disk. Saving no filters would miss an id that was erased before the amendment.

**Fix.** Under an amended policy, urgent passes make keys too.

**Test.** `AmendmentTest.anErasureFindsAnotherFormOfAnIdThatOnlyTheAmendmentReads`.

**Cost.** From an amendment until the backfill is verified, an old disk's scrub needs the key shards.
