# hunch-46: after a takeover, retention could delete imported events that the source still had

**Found by** the tester of backups and recoveries (a model), by reading. A test then showed it.

**How it showed.** A restored import had no limit on its retention, though the manual says that nothing goes which the source still has. A consumer that had yet to move would have lost its place.

**Cause.** Where the source's partitions begin was in no backup. And a resumed import never moved that limit on, since a takeover marks a stream as `--source-lost` does.

**Fix.** The backup carries those offsets, for a promoted import too. They stop counting once the source is written off, and a resumed import follows them again.

**Test.** `SavedImportsTest.retentionStillStopsWhereTheSourceBeganUntilThatIsWrittenOff`. It was not run with a real source and a takeover.

**Cost.** After a takeover, a promoted import deletes nothing from those offsets on until its source is written off.
