# ferries-4: a share group was stranded unseen

**Found by** the tester of moves from Kafka (a model).

**How it showed.** Neither the plan, promotion nor an alarm named it, though it can't move at all.

**Cause.** Share groups commit no offsets, so they were dropped from every listing.

**Fix.** Share groups, running or not, and running Streams groups of the new protocol are a missing feature. They also count as readers, for the status, `consumer-stranded` and receipts.

**Test.** `PromotionObstaclesTest.aShareGroupEvenOnceItHasStopped`.

**Cost.** One or two more calls to the source for each such group, every five seconds.
