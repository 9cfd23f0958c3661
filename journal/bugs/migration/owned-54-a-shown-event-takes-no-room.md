# owned-54: `quarantine show` of a huge event runs a small node out of memory

**Found by** models that tested 0.5.0, as [a lead](../../leads-before-0.5.0.md).

**How it shows.** Eight callers asked at once for a quarantined event of 45 MB, and a node of 1,024 MB stopped.

**Cause.** `QuarantinedEvents.show` counts against no budget.

**The bug is still open.** Proposed: take room as `LeaderSearch` does.

**Test.** `testing/bugs/migration/owned-54.py` is expected to fail.
