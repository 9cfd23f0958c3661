# hunch-21: the search after an upgrade passed over values of one or two bytes

**Found by** a tester (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** An event with `"age":42` left in the clear was found sound, so its person could become `erased`.

**Cause.** A JSON value counted as empty if it was no longer than `[]`.

**Fix.** Only an empty string, list or object counts as empty.

**Test.** `EarlierReleaseTest.soIsAValueInTheClearHoweverShortUnlessItIsEmpty`.

**Cost.** None.
