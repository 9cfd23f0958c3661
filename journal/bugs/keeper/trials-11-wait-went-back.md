# trials-11: `erasure/wait` went back from `erased` to `erased-in-part`

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** 1 and 2 were erased apart, and only 1 had a keep. After `erase 1 2`, the position of 2 was `erased-in-part`.

**Cause.** A request that wrote nothing was given another's position, and widened what that position stood for. It then stood for every keep in between, too.

**Fix.** The ledger stores the very positions that a wait stands for. A repeat shares a position only if the same keeps decide both waits. Otherwise it gets a tombstone that is nobody's.

**Test.** `ListsOfPeopleTest`: `aListOfPeopleWhoWereErasedApartChangesNobodysWait`, `aWaitCountsNoStrangerWhoWasErasedInBetween` and `theWaitOfARepeatCountsNobodyElseOfTheFirstRequest`.

**Cost.** That tombstone, and eight bytes for each repeated id with a keep. A wait for it comes after earlier requests, so `erase` answers by its people's own positions.

**Not taken.** A first fix gave the repeat the position of whoever it kept longest, which two requests could still share. Numbers outside the ledger's order would mislead a program that waits only for the highest of its positions.
