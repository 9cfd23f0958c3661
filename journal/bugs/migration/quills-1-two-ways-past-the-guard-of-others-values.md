# quills-1 and quills-3: two erasures got past the guard of other people's values

**Found by** the tester of [caveats-2's fix](caveats-2-a-reassigned-field.md) (a model), on real processes.

**How it showed.** A second migration gave an entity's undeclared fields to another person, and the first owner's erasure took them from the second, who was held (quills-1). The release of a hold on `ada` ran the waiting erasure of `Ada`, whose key had a held courier's phone (quills-3).

**Cause.** `PurposeMoves.toOtherPeople` looked only at fields that the new policy declares. And `MoveGuard` looked only at the released spelling's keys, though a hold on a case-blind id keeps every spelling's request waiting.

**Fix.** An undeclared field counts as its entity's one person's, in both policies. The tester's two other shapes count too: if the type has moved, any entity may take another's events, and a changed `not_ids` may pass a value to a role's next id. A release that frees a request through a case-blind id can't tell whose keys that takes, so it is refused whatever the filter says.

**Tests.** `ReassignedValuesTest.soDoesOneThatChangesItInAnotherWay` and `andOneThatAHoldOnAnotherSpellingKeeps`.

**Cost.** During such a repair, no hold can be released on an id with letters whose erasure waits for it.
