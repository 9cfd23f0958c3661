# notaries-2: naming an erased person destroyed a held person's damaged event

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it showed.** A second migration made a person of an event's clear seller, who was erased. The held buyer's damaged event became null.

**Cause.** `Losses.whyOwed` allowed any new owner who was wholly erased, before it looked at holds. With no purposes there was no search at all.

**Fix.** Under a hold, only a value that is declared for the erased person may go. One that gets their key for want of an owner is a loss. Any hold now brings on the search, once anyone is erased.

**Test.** `LossCheckTest`, for a first and a second migration, and an amendment.

**Cost.** That policy waits for the release, and so does the seller's erasure in that stream. An erasure that comes after the migration still takes all of a damaged event.
