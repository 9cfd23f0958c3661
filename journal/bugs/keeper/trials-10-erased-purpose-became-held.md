# trials-10: an erased purpose was `held` when asked for again

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** A withdrawal was `erased`. After `hold add`, the same request said `held`.

**Cause.** No request for a purpose counted as a repeat.

**Fix.** It does if each of the person's ids for that purpose has its tombstone. It then needs no override either.

**Test.** `ListsOfPeopleTest.anErasedPurposeStaysErasedUnderALaterHold`.

**Cost.** None.
