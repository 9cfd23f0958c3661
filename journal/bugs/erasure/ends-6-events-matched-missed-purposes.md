# ends-6: a receipt said that no event matched people whose values all had a purpose

**Found by** the tester of purposes and receipts (a model).

**How it showed.** Someone with only `marketing` values withdrew it, and was then erased. Her receipt had `events_matched: no`.

**Cause.** Only the run's own tombstones, and the kept purposes, were looked up.

**Fix.** `DestroyedKeys` goes forward from the request's own ids to each purpose's, and counts those that are destroyed.

**Test.** `ListsOfPeopleTest.aReceiptCountsTheKeysThatOtherRequestsTook`.

**Cost.** With purposes, a receipt takes more calls to the ledger.

**The same elsewhere.** Where case is ignored, a second spelling's receipt said `no`, since the first spelling's run had their key. A run now notes such ids, unless 0.4.0 wrote it. `FormsTest.theReceiptOfASecondSpellingCountsTheKeyThatTheFirstTook` shows it.
