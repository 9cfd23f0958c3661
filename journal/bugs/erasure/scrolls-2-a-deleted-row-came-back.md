# scrolls-2: a returning customer's deleted row came back

**Found by** the tester of recorded histories (a model).

**How it showed.** A table sealed its keys for a kept purpose. She was erased, returned, deleted her row, and was erased again with an earlier date. On that date the first life's row stood again.

**Cause.** An erased record has no key, and so supersedes nothing. That is safe only if the records of one key go together, or the older first.

**Fix.** `TableLives` refuses such an erasure, and names the date to give. Holding the date back by itself would keep personal data for longer than anyone had said, and a purpose that is no longer kept has no date to hold back.

**Test.** `ReturnedPeopleTest.aTablesLaterLifeNeverEndsBeforeItsEarlierOne`. The report's script stops at the refusal.

**Cost.** That request needs `--keep-until` or `--override-keep`. Dates that 0.6.0 stored stay, so the changelog asks for a pass before they come.
