# caveats-2: a field that an amendment reassigns goes with its first owner (open)

**What users can meet.** If an amendment gives a second person a field that was [sealed as the only person's](../../../docs/migration.md#findings-and-amendments), events appended before it lose that field with the first person's erasure. Migrate again before you erase anyone in that stream.

**Found by** the reviewer of open bugs (a model), in the manual.

**How it shows.** A policy has only a buyer, so an undeclared `phone` is sealed as hers. An amendment gives it to a courier. If the buyer is erased before a second migration, the living courier's phone is gone from events that were appended in between.

**Cause.** It is in the buyer's envelope, and only a migration seals events afresh. It now needs an entity that had one person, since [no other takes undeclared values](../../undeclared-values.md).

**Why it is open.** The buyer's key opens both her values and the courier's. Until those events are sealed again, it can only be kept for both or destroyed for both, and we put the erasure first.

| option | verdict |
|---|---|
| A finding that holds erasures up | There is one, `erasure-held-by-amendment`. Like every copy, it holds them at `key-destroyed`, which is after the loss. Its alarm now says what an erasure costs, as `policy apply` does. |
| Refuse erasures while that finding stands, as `MoveGuard` does for purposes | **Built, and taken out.** The buyer's erasure was refused, so the field stayed. But so was everyone's in the cluster, the courier's included, until two migrations had ended. It failed 14 of `AmendmentTest`'s 51 cases, among them ones with no reassigned field in any live event. |
| Refuse or hold only the first owners | Not built. Each erasure, and each release of a hold, would search the events from `writers` to the amendment, or the cluster would list all their people. Those are its active customers, and they would stay readable in every stream for two migrations. It is the design to try if one would rather keep the field. |
| Seal those events again as the amendment is made, as `quarantine assign` does | Not built. It alone would keep both promises, but a cluster has room for about 4 MiB of such events, which a busy stream fills in a second. |
| Refuse the amendment | It would leave the migration with a policy that is known to be wrong, and the same events under the same keys. |

An erasure from before the amendment loses the field in any design, since nothing then says that it isn't the buyer's.

**Test.** `AmendmentTest.aLiveEventsFieldThatItReassignsOutlivesItsFirstOwner`, which is expected to fail.
