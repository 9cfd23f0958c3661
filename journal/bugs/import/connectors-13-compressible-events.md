# connectors-13: importing large events that compress well stopped the log nodes

**Found by** the tester of connectors and imports (a model).

**How it showed.** 3,000 events of 500 KB ended two nodes with `OutOfMemoryError`, and again after a restart.

**Cause.** A fetch is bounded while compressed, and one poll decompressed up to 2,000 events.

**Fix.** A poll takes 16 events, and the reader joins consecutive polls into one run, up to its 6 MiB.

**Test.** `SourceTopicTest.largeEventsThatCompressWellAreReadAFewAtATime`.

**Cost.** Many more polls for small events. The effect on an import's speed was not measured. Events far over Shredlog's own limit are still decompressed 16 at a time.
