# hunch-20: a person became `erased` while a consumer's wrongly sealed record of them still opened

**Found by** a tester (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** A `sealed` consumer kept a record in which an earlier release had left an address in the clear. Erasures went on once the stream was migrated again, or had deleted the event. In the second case no receipt even named the consumer.

**Cause.** Only the stream's own events were listed as a copy. An archive of sealed records was trusted to need no purging.

**Fix.** When such a find ends, by a migration or a deletion, each `sealed` consumer of the stream is listed as a copy of the kind `kept`. Erasures wait until `consumer purged NAME`, which is refused while the stream can still serve those records.
Receipts name the `sealed` consumers of any stream with a find, an amendment's included, and of one that had deleted events before its search.

**Not taken.** Having erasures wait for every stream that had deleted events would stop them after nearly every upgrade, with no evidence of a fault. The reader library can't mask such a record, since a value in the clear needs no library.

**Tests.** `AmendmentTest.whatASealedConsumerMayHaveKeptOfItHoldsErasuresUntilThatIsPurged`, `soItDoesOnceTheStreamHasDeletedWhatWasFound` and `receiptsNameASealedConsumerOfEventsThatWereDeletedBeforeTheSearch`.

**Cost.** One more step after an upgrade whose search finds something.

shelves-2, shelves-4 and shelves-6 closed three gaps in this fix.
