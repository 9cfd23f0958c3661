# tallies-4: a coordinator's error could escape its answer

**Found by** the fixer of transactions (a model), from a lead of the tester of transactions.

**How it showed.** Only in a unit test. An error that a group's call threw at once left `GroupGate` as an exception, and not as `NOT_COORDINATOR`. A transaction's offsets throw so if their shard has just lost its leader.

**Cause.** The gate mapped only the errors of a failed future.

**Fix.** It maps both.

**Test.** `GroupGateTest.soIsOneThatIsThrownBeforeTheCallBegins`.

**Cost.** None.
