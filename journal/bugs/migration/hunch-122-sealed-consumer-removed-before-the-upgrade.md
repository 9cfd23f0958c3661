# hunch-122: erasures didn't wait for a `sealed` consumer that an earlier release had removed

**Found by** the fixer of shelves-4 (a model), by reading. A test then showed it.

**How it showed.** The upgrade's search found a wrongly sealed record, and the stream was migrated again. Only its present consumers were listed as having `kept` that record.

**Cause.** Earlier releases deleted a consumer's row, and kept nothing else in the metadata.

**Fix.** They did keep the audit trail. At the switch the controller reads it once, before any search, and remembers each consumer that was declared `sealed` (`EarlierActions`). Erasures wait for that. After `--all sealed`, or a `consumer apply` that the trail has only the start of, everyone who is later removed or declared counts.

**Not taken.** One copy for "any earlier consumer" would have needed a write-off after every find, and named nobody.

**Test.** `AmendmentTest.soItDoesIfAnEarlierReleaseRemovedIt`.

**Cost.** One reading of the trail. A `consumer purged` may be asked for a consumer that was never `sealed`.

**What the trail can't tell.** A consumer that a long `consumer apply` changed to `open` is not waited for. Receipts name it, as they do every `open` one.
