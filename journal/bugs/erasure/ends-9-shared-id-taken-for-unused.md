# ends-9: a spelling with no invoices took the key id that another kept

**Found by** the tester of purposes and receipts (a model).

**How it showed.** `Ada` had an invoice and `ada` none, and one list erased both. Her invoices were then null wherever case is ignored, though shown as kept.

**Cause.** The two share a case-blind id for `tax`, and it got a tombstone because one of them had the purpose unused.

**Fix.** A purpose is unused only for someone who shares no id with anyone in the list who keeps it. That is decided before a long list is split.

**Test.** `KeptDatesTest.aSpellingWithNothingToKeepTakesNoIdThatAnotherOfItsListKeeps`.

**Cost.** Both spellings are `erased-in-part`.

**Across requests.** If `ada` is erased alone first, the shared id rightly gets its tombstone: she is `erased`, and nobody can list all her spellings. Two things still went wrong. A migration to `ids: ignore-case` destroyed `Ada`'s kept values, or her held ones, and is now refused by the search of [keepsakes-1](../migration/keepsakes-1-named-people-of-assigned-events.md). And `Ada` was said to keep `tax` everywhere: that date is now marked `match-case`, as in [trials-8](trials-8-another-spellings-date.md). The tests are `MovingValuesTest.norToAKeyThatAnotherSpellingsErasureHasEnded` and `KeptDatesTest.aSpellingIsNotSaidToKeepWhatAnothersErasureHasEnded`.

**Not taken.** Leaving the shared id alive would keep something of everyone whose id has letters, for years. Falling back on `Ada`'s exact key would store new values of someone who is `erased` in that stream, where an override under another spelling would miss them.
