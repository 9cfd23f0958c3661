# trials-6: a final receipt counted a key twice where case is ignored

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** Two people had three keys, and the receipt said 4.

**Cause.** `Purpose.idOf` was applied to purposes' tombstones too. For a case-blind id it is its own inverse.

**Fix.** A run has its purposes' tombstones first. A binary search finds where they end, and only the ids after that are expanded. A set of all the ids would take hundreds of megabytes for a long list.

**Test.** `ListsOfPeopleTest.andCountsEachOnceWhereCaseIsIgnored`.

**Cost.** Two calls to the ledger for each step of that search.
