# quorum-2: with controllers on machines of their own, a restore of the log nodes reused offsets

**Found by** the tester of the core (a model). It has the cause of [quorum-1](../partitions/quorum-1-forgotten-partitions.md), which tells how it showed, the fix, the tests and the cost.
