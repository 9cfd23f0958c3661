# tellers-3: small appends that each covered many partitions ran their leader out of heap

**Found by** the tester of the fixes to transactions and tables (a model).

**How it showed.** [strains-3](../kafka-protocol/strains-3-small-appends.md)'s load, with a tiny event for each of 120 partitions in every request, stopped a node of 1,024 MB in 3 s.

**Cause.** Requests were counted by their bytes, and a batch costs much the same however small it is. It has a submission, an offer and futures until its answer, and a sealing plan of 32 KB until its keys have come.

**Fix.** The listener claims 2 KiB for each batch before a request starts, and keeps only the undecoded bytes while it waits. Sealing counts each plan. A connection's first append is counted too, as are the partitions that a fetch names. See [the budgets](../../memory-budgets.md).

The report's guess, and the first try, had only the listener's part. The node still stopped in 4 s, and a histogram of its heap showed 12,114 plans, with 278 MB of `int` arrays.

**Tests.** `KafkaServerTest.smallRequestsThatNameManyPartitionsWaitForTheirUsersShare`, `ShortOfMemoryTest.everyBatchOfARequestTakesSealingRoomWhileItWaitsForKeys` and `PressureTest`. Under the tester's script the leader now peaks at 753 MB.

**Cost.** On a node of 2,048 MB, one user has 32,000 batches under way, and about 6,000 are sealed at once.
