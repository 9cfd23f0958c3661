# migration-6: a filtered consumer lost a whole type at its cutover

**Found by** the reviewer of migration (a model).

**How it showed.** An amendment listed `refund`, which `"*"` had taken. A consumer of refunds got 500 from the old stream and none from the new.

**Cause.** The old stream was typed by the newest policy, and the new one by what was stored.

**Fix.** The history is sealed again if nobody has moved. Whatever an earlier version sealed is typed by the newest on reading, in `Resealing` too, which also gives a `sealed` consumer a second migration's new type. See [migration-1](../sealing/migration-1-amendment-changed-owner.md).

**Test.** `AmendmentTest.aNewTypeReachesItsConsumersFromHistoryAndFromLiveEvents`, and `SecondMigrationTest.aSealedReaderGetsANewTypeBeforeItsCutover`.

**Cost.** Reads of those events can't skip the unwanted types.

**What 0.1.0 stored.** It gave a record with no value the type `no_value`, even where a header names its type. That header is in the clear, so such a record is now typed again whenever it is read, with no key (`StoredTypes`). The test is `aRecordWithNoValueThatTheFirstReleaseSealedHasItsHeadersType`.
It costs a scan of each `no_value` record, under a policy that takes the type from a header or the key. The type inside `shredlog-sealed` is authenticated, so it stays until the next migration.
