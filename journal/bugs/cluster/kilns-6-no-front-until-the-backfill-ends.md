# kilns-6: in mid-backfill, a front that is away for 90 s leaves its partitions with no front

**Found by** the tester of the core (a model).

**How it shows.** Two of six partitions were on three stores, 75 s after the front was back. By the code it lasts until the backfill ends or is paused.

**Cause.** `Planner.evacuate` rebuilds on a store, and relies on `even` to bring a front in. For a stream that is `KeptInPlace`, `even` compares only zones.

**The bug is still open.** Proposed: compare `LeadRank` there too.

**Test.** `testing/bugs/cluster/kilns-6.py` is expected to fail.
