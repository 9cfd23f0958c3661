# strains-1: one consumer of many partitions stopped every log node

**Found by** the tester of the core under stress (a model).

**How it showed.** 900 partitions had one event of 2 MB each. One librdkafka consumer asked for them all, and the three nodes ran out of heap before it got any.

**Cause.** A page was taken to have 600 bytes an offset until it was made, so all of them began at once. The fetch held each that arrived, and ended its wait early only for a single page of over 2 MiB.

**Fix.** A page counts as 2 MiB until it is decoded, and then as what it is. So pages that wait for keys are counted truly, and small ones don't keep others out. `AwaitedPages` adds up what has arrived, and ends the wait once that would fill the answer.
Charging the ceiling until the page was finished would have been simpler, but ten pages waiting for a frozen key shard would then stop all reads of a small node.

**Tests.** `PageBudgetTest.aPageCountsAsLargeUntilItIsDecoded` and `AwaitedPagesTest.aFetchGoesOnOnceOrdinaryPagesWouldFillItsAnswer`. On real nodes of 1,024 MB all 900 events were read, with peaks of 719 MB.

**Cost.** A node of 1,024 MB decodes ten pages of the tail at once, and four of history.
