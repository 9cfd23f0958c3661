# vaults-2: a stream that was deleted before the upgrade's search ended left its sealed consumers out of receipts

**Found by** a tester of the latest fixes (a model).

**How it showed.** A stream with an event that 0.2.0 had sealed wrongly was deleted while it was listed as `unsearched`. The person became `erased` with a receipt that named nobody, though a `sealed` consumer's record still showed her name.

**Cause.** The deletion only ended the wait for the search. And the audit trail was read only for streams that still existed, so consumers that an earlier release had removed were lost too.

**Fix.** Receipts name those consumers until `consumer purged`, as they do for any events that went before the search. Erasures don't wait for them, since nothing says that the stream was unsound.

**Test.** `AmendmentTest.soTheyDoIfTheStreamIsDeletedBeforeItsSearchEnds`.

**Cost.** If the stream is deleted in the moments before the trail is read, receipts may also name the `sealed` consumers of an earlier stream of its name.
