# panels-5: a dead consumer looked well behind an event that was stamped ahead

**Found by** the tester of the console (a model).

**How it showed.** With 5,001 events waiting for 12 minutes, the console showed a green "0.0 s". The first was stamped 50 minutes ahead.

**Cause.** The age, which `shredlog_consumer_lag_seconds` uses too, rested on the producer's timestamp alone. The stall alarm has a clock of its own.

**Fix.** Each node keeps ever sparser samples of its partitions' ends. An event is at least as old as the oldest sample that has it.

**Test.** `CommittedLagTest.anEventThatIsStampedAheadGrowsOldAllTheSame`.

**Cost.** Up to fifty samples in place of three. The bound may be half of the true age, and begins again when the node starts.
