# seals-2: a second migration over midnight reported false mismatches

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** A range was sealed before midnight, and audited once its old anonymous key had expired. The audit said that values were under the wrong keys.

**Cause.** An event whose old copy has lost values is checked against itself. That check used the audit's day, not the event's.

**Fix.** Both checks take the day from the new event's key.

**Test.** `AnonymousHistoryTest.anAuditAfterTheOldKeyHasGoneFindsNoMismatch`.

**Cost.** None.
