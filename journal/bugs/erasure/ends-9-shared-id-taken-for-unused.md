# ends-9: a spelling with no invoices took the key id that another kept

**Found by** the tester of purposes and receipts (a model).

**How it showed.** `Ada` had an invoice and `ada` none, and one list erased both. Her invoices were then null wherever case is ignored, though shown as kept.

**Cause.** The two share a case-blind id for `tax`, and it got a tombstone because one of them had the purpose unused.

**Fix.** A purpose is unused only for someone who shares no id with anyone in the list who keeps it. That is decided before a long list is split.

**Test.** `KeptDatesTest.aSpellingWithNothingToKeepTakesNoIdThatAnotherOfItsListKeeps`.

**Cost.** Both spellings are `erased-in-part`.

**What stays.** If `ada` is erased alone first, she is wholly erased wherever case is ignored, as the manual says of any spelling. That tombstone is final, and her request can't know of `Ada`'s key.

**Expected to fail.** `KeptDatesTest.aSpellingThatIsErasedAloneTakesNoIdThatAnotherKeeps`.
