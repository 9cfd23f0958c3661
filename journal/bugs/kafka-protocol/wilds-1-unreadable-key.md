# wilds-1: one unreadable key kept a withdrawn key valid

**Found by** the tester of cases from public reports (a model).

**How it showed.** The issuer replaced its key, and also published one on a Brainpool curve. The old key went on working, and the new one didn't.

**Cause.** The library refuses a whole set for one key's fault.

**Fix.** Each key is parsed by itself, and one that fails is passed over.

**Test.** `TokenLoginTest.aKeyThatCannotBeReadHidesNoOther`.
