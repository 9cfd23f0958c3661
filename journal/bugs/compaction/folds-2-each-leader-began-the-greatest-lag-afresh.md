# folds-2: each leader began the greatest lag afresh

**Found by** the tester of compaction (a model).

**How it showed.** With a trickle of writes, and a leader restarted more often than `max.compaction.lag.ms`, no pass ran in three times that limit.

**Cause.** The first uncovered event's age came from its file's newest timestamp, or from one leader's memory.

**Fix.** `DirtAge` reads that event's own timestamp. If it is missing or in the future, the leader saves the event's time here, as it does tombstones'.

**Test.** `CompactionChangesTest.theGreatestLagOutlastsLeaders`.

**Cost.** One read after each pass. The partition's state gains a field, which 0.4.0 ignores.
