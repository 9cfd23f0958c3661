# twins-1: a returned customer's deleted row comes back, if she deletes it after her erasure was asked for

**Found by** the tester of the fixes to lives, holds and receipts (a model).

**How it shows.** A table's keys are sealed for a purpose that her first life keeps for ten years. Her second erasure, which keeps it for less, waited for a hold, and she replaced and deleted her row meanwhile. After the release the table had her old row again. 0.6.0 has it too.

**Cause.** `TableLives.check` let a life pass that has no key for the purpose yet. But the purpose is kept while she is held or a copy is listed, later events make that key, and nothing checks again.

**Fix.** It no longer asks about keys: any living later life is refused a date before the earlier one's.

**Test.** `ReturnedPeopleTest.aTablesLaterLifeNeverEndsBeforeItsEarlierOne`, which had expected such a life to pass.

**Cost.** After a purpose is shortened, a returned customer with no new row needs `--keep-until` too.
