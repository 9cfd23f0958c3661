# erasure-2: an erasure that met a release put the hold back, unseen

**Found by** the tester of erasure and holds (a model).

**How it showed.** For an id with `ss`, about half of such races left her readable for ever, with nothing in `hold list`.

**Cause.** `People.extendHolds` read the holds, and then placed them again on her case-blind ids. The list left those out.

**Fix.** No hold is extended any more, since one held id keeps the whole person ([registry-5](registry-5-whole-people.md)). A reference that has only case-blind holds is listed, and a release lifts them.

**Test.** `HeldPeopleTest.anErasureThatMeetsAReleaseRunsAndIsNotCalledErasedEarly` and `aHoldThatAnEarlierReleaseLeftOnCaseBlindIdsAloneIsListedAndCanBeLifted`.

**Cost.** The race remains until the switch. A leftover hold shows only once the rest of its reference is released.
