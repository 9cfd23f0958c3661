# storm-29: a consumer took minutes to cross a recovery's gap

**Found by** the simulation, in `table` seeds 707000022, 707002054 and 707002055 at 219e8694.

**How it showed.** Two nodes were lost, so the partition skipped 10^12 offsets. At the end the table's reader got only empty batches there, 400 ms apart, and was not halfway across after a minute. Nothing was lost or wrong.

**Cause.** A reader that takes empty batches, as Java's does, gets one for the offsets that have nothing for it. A batch spans 2^31 offsets at most, and began where the reader stood. So the gap took 466 fetches.
With no wanted event after the gap, as in a compacted or filtered stream, each of them waited out its time.

**Fix.** The batch covers the end of such a gap. Kafka's own compaction leaves empty batches after gaps too.

**Test.** `SkippingTest.oneEmptyBatchTakesAReaderOverTheLongestGap`. The seeds pass on that commit with this change.

**Cost.** None.
