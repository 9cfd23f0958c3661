# masons-6: a resumed import gave acknowledged offsets to other events

**Found by** the tester of the operator's tools (a model).

**How it showed.** An import of 100 events was backed up and promoted, and took 20 appends. After a takeover it was resumed from a source that had gained 30. Offsets 100 to 119 then had other events, and a consumer at 120 got 10 of the 30, with no alarm.

**Cause.** The takeover kept the backup's unpromoted row, and dropped the ends that the keepers had of the promoted one.

**Fix.** Those ends become the import's limits (`LostPromotions`). Copying, comparing, groups' positions and promotion all stop there, and the source's later events raise `source-written`, as they would have on the old cluster. A stream that the backup lacks gets its limits when the same topic is imported under its name. One that was also finished has no ends left, so it stops for good.
Promoting it in the takeover would be simpler, but would abandon what was copied between the backup and the promotion.

**Test.** `SavedImportsTest.oneThatWasPromotedAfterTheBackupIsCopiedNoFurtherThroughTwoTakeovers` and the next two. Only the finder's script has run the reader's cut against a broker.

**Cost.** An optional field in the import's row, and a table. The source's later events must be sent here. A promotion that no keeper heard of is still unknown to a takeover.
So no promotion, nor its repeat, is confirmed until most keepers have it (`UnsavedPromotionTest`). It still takes effect first, since producers are waiting. That remainder is known only from reading: appends end within 5 s of the keepers' going, and the tries with every keeper killed promoted too late for one.
