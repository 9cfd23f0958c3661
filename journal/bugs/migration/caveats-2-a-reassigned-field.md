# caveats-2, known-10: an erasure took a field that had been given to someone else

**Found by** the reviewer of open bugs (a model), in the manual.

**How it showed.** A policy has only a buyer, so an undeclared `phone` is sealed as hers. An amendment gives it to a courier. If the buyer was erased before a second migration, the living courier's phone was gone from events that were appended in between. So it was during a second migration that changed the owner, and with values that an earlier release had sealed under the wrong person (known-10).

**Cause.** It is in the buyer's envelope, and only a migration seals events afresh. Nothing stopped her erasure meanwhile.

**Fix.** `MoveGuard` refuses to destroy a key that has someone else's values, and a keep's end waits. [The design's page](../../values-under-the-wrong-key.md) has the options. At the switch, streams with a find are searched for those keys, and second migrations under way are noted.

**Tests.** `ReassignedValuesTest`. The simulator now lets a phone go with its buyer after an amendment only once the operator has accepted the loss. `AmendmentTest.soItDoesOnceAnErasureHasTakenWhatWasFoundFromTheStream` and `SecondMigrationTest.anEventThatTheNewPolicyCannotAttributeHoldsNoSealedReaderUp` make an erasure that is now refused, and first accept the loss.

**Cost.** The first owners can't be erased until a second migration has ended, and its earlier backups are revoked. Everyone waits for the search after such an amendment, and through a second migration that changes an owner. Each erasure asks the controller for the latest metadata.

**What is left.** An erasure from before the amendment loses the field in any design, since nothing then says that it isn't the buyer's. Erasures don't wait for the first search of a stream from before 0.6.0, which can take hours and seldom finds anything.
