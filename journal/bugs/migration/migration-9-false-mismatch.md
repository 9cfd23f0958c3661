# migration-9: erasures caused false mismatches in a second migration

**Found by** the reviewer of migration (a model).

**How it showed.** A migration that made `city` clear was blocked by `changed` mismatches while people were being erased.

**Cause.** An erasure between a range's sealing and its audit took the city from the old stream, and rightly not from the new.

**Fix.** `ErasedMatch` compares the two but for the paths that the old side lists as erased. The new event is then checked against the policy by itself, so a value in the clear or under the wrong key is still found. Sealing the range again was rejected: it drops values that the new policy gave to a living person, and a storm of erasures could repeat it for ever.

**Test.** `SecondMigrationTest.erasuresBetweenASealingAndItsAuditAreNoMismatch`.
