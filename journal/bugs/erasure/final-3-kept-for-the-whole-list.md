# final-3: a purpose was said to be kept of everyone in a list

**Found by** the last tester of purposes and transactions (a model), by reading the publisher, and then on a cluster that was upgraded from 0.3.0.

**How it showed.** After `erase 1 2`, where only 1 had invoices, 2 was `erased`, yet her notice said that `tax` was kept. No notice followed on the date, so a consumer that obeyed the first would keep her values for ever.
`erasure show` said the same of her until she was `erased`.

**Cause.** A keep spans a whole request, and both took everyone in its span for kept.

**Fix.** A purpose is kept of someone only if its tombstone is missing, or comes after their own. That never changes, so a topic that is filled again says the same.

**Tests.** `ErasureTopicTest.nothingIsSaidToBeKeptOfSomeoneWhoOnlySharesAList` and `KeptPurposesTest.norIsAnythingShownAsKeptOfThemMeanwhile`.

**Cost.** One call to the ledger for each kept purpose and 2,000 tombstones, and none where nothing is kept.
