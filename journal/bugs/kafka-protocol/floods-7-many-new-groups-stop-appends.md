# floods-7: 300 new groups with a declared start stop every stream's appends

**Found by** the tester of load and size (a model).

**How it shows.** They asked at once for their positions on 600 partitions. No group was placed for 50 s, and another stream's appends waited up to 48 s. Four at a time, no append took over 0.5 s.

**Cause.** `GroupStarts` calls `LogBounds` for every partition of every group, on the lane that leases use too.

**The bug is still open.** Proposed: one call for each leader, on the live lane, with later askers sharing the next one. Admitting a few groups at a time would have `latest` skip what comes while they wait.

**Test.** `testing/bugs/kafka-protocol/floods-7.py` is expected to fail.
