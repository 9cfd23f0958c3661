# erasure-1: `erase` answered `erased` for a person who was released at that moment

**Found by** the tester of erasure and holds (a model).

**How it showed.** In about 120 of 200 races with a release, the answer was `erased` while her plaintext was served.

**Cause.** The position came from the commit, and the count of held people from a later read.

**Fix.** The commit's outcome says who was held ([registry-5](../keeper/registry-5-whole-people.md)). Before the switch, both come from the one later read.

**Test.** `HeldPeopleTest.anErasureThatMeetsAReleaseRunsAndIsNotCalledErasedEarly`.

**Cost.** A byte for each person in the outcome.
