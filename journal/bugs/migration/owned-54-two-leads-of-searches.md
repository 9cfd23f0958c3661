# owned-54, owned-56: `quarantine show` takes no room, and an unfinished search can answer 504

**Found by** models that tested 0.5.0, as [leads](../../leads-before-0.5.0.md).

**How it shows.** By reading, showing a huge quarantined event counts against no budget, and may exhaust a small node's memory (owned-54). A search for values that a migration would lose twice answered 504, and not the documented 503 (owned-56).

**Cause.** `QuarantinedEvents.show` takes no room. `LossCheck.search` lets its time-out escape.

**The bug is still open.** Proposed: take room as `LeaderSearch` does, and turn `TIMED_OUT` into `UNFINISHED`.

**Test.** None shows it.
