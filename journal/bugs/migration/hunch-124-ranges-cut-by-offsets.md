# hunch-124: a stretch of large events became one oversized range

**Found by** a tester (a model), by reading. It was shown only in the function that cuts ranges.

**How it showed.** Ranges had equal spans of offsets, so one could take nearly all of a partition's bytes. It is sealed by one task, a crash wastes all of it, and its audit begins only at its end.

**Cause.** The plan used the files' sizes only to count the ranges.

**Fix.** A range that would have over twice its share of bytes is cut further, by the sizes of the files that it spans. Within a file the bytes are taken to be even.

**Tests.** `RangeBoundsTest.aFileOfLargeEventsIsCutByItsBytes` and `smallFilesOfLargeEventsShareRanges`.

**Cost.** More ranges for such a partition.
