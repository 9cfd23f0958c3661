# caveats-2: a field that an amendment reassigns goes with its first owner (open)

**What users can meet.** If an amendment gives a second person a field that was [sealed as the only person's](../../../docs/migration.md#findings-and-amendments), events appended before it lose that field with the first person's erasure. Migrate again before you erase anyone in that stream.

**Found by** the reviewer of open bugs (a model), in the manual.

**How it shows.** A policy has only a buyer, so an undeclared `phone` is sealed as hers. An amendment gives it to a courier. If the buyer is erased before a second migration, the living courier's phone is gone from events that were appended in between.

**Cause.** It is in the buyer's envelope, and only a migration seals events afresh. It now needs an entity that had one person, since [no other takes undeclared values](../../undeclared-values.md).

**Why it is open.** Two fixes were weighed, and neither was built. Keeping the buyer's key until that migration would put off every erasure's effect, since keys are per person and not per stream. Refusing the amendment would leave the migration with a policy that is known to be wrong, and the same events under the same keys.
An erasure from before the amendment loses the field in any design, since nothing then says that it isn't the buyer's.

**Test.** `AmendmentTest.aLiveEventsFieldThatItReassignsOutlivesItsFirstOwner`, which is expected to fail.
