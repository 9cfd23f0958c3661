# trials-11: `erasure/wait` went back from `erased` to `erased-in-part`

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** 1 and 2 were erased apart, and only 1 had a keep. After `erase 1 2`, the position of 2 was `erased-in-part`.

**Cause.** A request that wrote nothing was given another's position, and widened what that position stood for. It then stood for every keep in between, too.

**Fix.** If that position is erased, such a request gets the position of whoever it keeps longest. The ledger stores the very positions that a wait stands for.

**Test.** `ListsOfPeopleTest.aListOfPeopleWhoWereErasedApartChangesNobodysWait` and `aWaitCountsNoStrangerWhoWasErasedInBetween`.

**Cost.** Eight bytes for each id that a list repeats from another run's keep.

**What stays.** Two requests can still share a position, which then says `erased` only when both are. A tombstone of its own would part them, but would make a repeat wait behind strangers' erasures.

**Expected to fail.** `ListsOfPeopleTest.theWaitOfARepeatCountsNobodyElseOfTheFirstRequest`.
