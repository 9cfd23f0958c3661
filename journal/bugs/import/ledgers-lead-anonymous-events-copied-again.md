# An import that was copied again gave anonymous events a new lifetime

**Found by** a model that tested imports, takeovers and estates on real processes. It was a lead, from reading.

**How it showed.** In a simulation, an imported event's day expired. After a takeover from an older backup it was copied again, and its values were served for another whole lifetime.

**Cause.** A load seals anonymous events under the key of the day on which it runs.

**Fix.** A promotion notes its day in `history-days`, as generation 0, and a takeover inherits that. Only a repeat of the import can load such a stream afterwards, and it goes by that day. [The design](../../imports-after-a-takeover.md) has the other options.

**Test.** `AnonymousExpiryTest.thoseThatAPromotedImportCopiesAgainGetNoNewLifetime`, which failed without the fix.

**Cost.** A row for each such stream.

**Left.** Events that were first copied before the day of the promotion live that much longer. An import that was not promoted, was promoted by 0.6.0 or has been migrated starts their time again. Its source has those values in the clear all the while.

That rest is `recopies-1`, and `AnonymousExpiryTest.norDoThoseOfAnImportThatWasNotPromoted` is expected to fail. No single day will do for such an import: its first would destroy the values of events that reached the source later, and its last is the takeover's. It needs the offset at which each day began in each partition, saved with the keepers. That was weighed again, and not built.
