# pipes-6: a running consumer on `latest` still lost the first events of a remade stream

**Found by** the tester of clients and connectors (a model).

**How it showed.** A consumer and a producer ran on while their stream was deleted and made again. Up to 108 acknowledged events were skipped, with no error.

**Cause.** What was left of [remade-4](remade-4-reset-while-empty.md). A new leader proposed the jump past the old offsets, and served while that was uncommitted. For that long the log ended at 0, so a kept position was out of range, and look-ups gave 0.

**Fix.** A leader that owes the jump serves no fetch, look-up or first position until it has committed (`Partition.hasBegun`). What it owes is read from the log and the metadata, so a leader finishes what its predecessor half did, and one that was elected during a load makes the jump once the load is over.
A partition that has given out 0 as its start, since it awaited a load, now keeps that start when its first append jumps.

**Not taken.** Only counting the old offsets as in range: look-ups would still have given a start that then moves, which is [remade-1](remade-1-start-moved-under-a-commit.md).

**Tests.** `SkippingTest.aStreamThatWasMadeAgainNeverAnswersAsIfItBeganAtZero`, which asks every 2 ms, and `aStartThatWasGivenOutWhileALoadWasAwaitedStaysInRange`.

**Cost.** A remade partition serves one commit later.
