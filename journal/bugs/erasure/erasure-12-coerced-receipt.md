# erasure-12: a receipt with an altered number was called valid

**Found by** the tester of erasure and holds (a model).

**How it showed.** `"people": 1.999` verified.

**Cause.** The signature was checked over values that reading had coerced.

**Fix.** A receipt must equal what is read from it. A new reference can't have the control characters that `jq` escapes in another way.

**Test.** `ReceiptTest.aMemberThatOnlyReadsAsTheSignedOneIsAnAlteration`.

**Cost.** None.
