# relays-2: a new filtered kafkajs group skipped events if it rebalanced in its first seconds

**Found by** the tester of clients and imports (a model). The fix of [feeds-10](bug-feeds-10-no-commit-before-first-event.md) left it.

**How it showed.** On 400 partitions, a second member started 3 s after the first. Of 20 events that came in between, 11 were never delivered.

**Cause.** kafkajs commits where it begins one partition at a time. Each join forgot the ends that were still to be committed, so those partitions began at their new ends.

**Fix.** The coordinator keeps each first end by group and partition (`FirstEnds`), until a position is stored, the program seeks, the group is deleted, or an hour has passed.

**Still open.** They are in its memory alone, so a change of coordinator before those commits loses them. To store them would take a new record in the groups' log, and was not tried. `GroupFailoverTest.aFilteredKafkajsGroupBeginsWhereItFirstJoinedThoughItsCoordinatorRestarts` is expected to fail.

**Test.** `StockClientsTest.oneThatJoinsAgainBeforeItsFirstCommitBeginsWhereItFirstJoinedUnlessDeleted`.

**Cost.** Up to 50,000 small entries on a node.
