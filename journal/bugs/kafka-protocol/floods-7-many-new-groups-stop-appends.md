# floods-7: 300 new groups with a declared start stopped every stream's appends

**Found by** the tester of load and size (a model).

**How it showed.** They asked at once for their positions on 600 partitions. No group was placed for 50 s, and another stream's appends waited up to 48 s. Four at a time, no append took over 0.5 s.

**Cause.** `GroupStarts` made three calls for every partition of every group, on the lane that leases use too, and each late one was sent again.

**Fix.** A node has each question about a partition under way once at most (`SharedQuestions`). Later askers share the next, since an older end could rewind a position. Those that are due go in one call to each leader or deputy, on the live lane.
A question that its call leaves unanswered goes on alone, so a partition with no leader holds up no other. Until the switch to 0.7.0 the old calls are used, but shared. Imports, trims and takeovers ask in the same way.

The same case, on three busy cores, then placed all 300 groups within 10 s, and the slowest append took 1.2 s.

**Rejected.** Admitting a few groups at a time would have `latest` skip what comes while they wait.

**Test.** `LogBoundsTest`. Its 1,500 questions were 1,500 calls, and are three.

**Cost.** An asker may wait for the question before its own. Where a partition has no leader, that is up to 10 s more before the refusal.
