# tables-2: a cached page brought a deleted row back

**Found by** the tester of compaction (a model), when two reads of an unchanged stream differed.

**How it showed.** A consumer that began after a row and its tombstone had both been compacted away got the row, and never the tombstone.

**Cause.** Consumers share opened pages for about 3 s, and a pass did not outdate them. So it took a `delete.retention.ms` shorter than that. Tests slept after a pass, which hid it.

**Options.** Dropping a partition's pages at each entry of a pass would make every consumer of the tail open them again.

**Fix.** Below the moved offset, pages are found by the partition's count of rewrites too.

**Test.** `CompactionTest.aNewReaderGetsNoDeletedRowFromAPageThatWasOpenedBeforeThePass`.

**Cost.** One comparison for each look at the cache. During a pass, readers of the compacted part share fewer pages.
