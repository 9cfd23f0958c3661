# panels-9: someone with only a purpose erased had no row or receipt

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** The officer had to know the reference.

**Cause.** Nothing gave the position of a purpose's tombstone.

**Fix.** `erasure/show` gives those of one person, and the page shows their requests.

**Test.** `ConsolePurposesTest.someoneWithOnlyAPurposeErasedHasItsRequestAndReceipt`.

**Cost.** One call to the ledger for each such purpose.
