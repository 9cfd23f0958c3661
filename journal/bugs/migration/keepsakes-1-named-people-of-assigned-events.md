# keepsakes-1: a migration destroyed damaged events that name someone who had withdrawn a purpose

**Found by** the tester of the fixes to purposes (a model).

**How it showed.** Two damaged events named her, and one was assigned to someone else. A migration that added the purpose made both null.

**Cause.** A damaged or assigned event needs all its people's keys, for every purpose of its entity. The check before a migration looked only at the given owners of assigned events.

**Fix.** Before a policy adds a key to an entity, each partition's leader opens its events and compares each value's keys under both policies (`LossSearch`). The migration or amendment is refused if a readable value would be taken along by a key that has gone. That also covers a kept undeclared field. The check of assigned events is gone.

**Test.** `AssignedPurposesTest`, and `MovingValuesTest.aKeptUndeclaredValueGainsNoKeyThatHasGone`.

**Cost.** Such a migration reads the stream once more before it begins, and needs 0.5.0 on every node. Over HTTP the request answers 503 until the search has ended.

**Not taken.** A first fix looked at everyone in assigned events, and missed the others. Sealing the event without the withdrawn key would keep whatever it has for that purpose readable. A finding in the backfill comes too late, since no amendment can take a purpose back.
