# remade-2: a recovered stream that was deleted and made again gave offsets out again

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** The log nodes were restored and recovered, and the stream was remade before any append. A consumer at 30 missed 20 of its events.

**Cause.** A gap in the fix of [kafka-3](kafka-3-remade-stream.md). A recovered partition skips its lost offsets only at its next append, and the deletion recorded the end before that.

**Fix.** It records the offset that the next event would have had.

**Test.** `SkippingTest.theOffsetsThatAStreamHadYetToSkipCountAsUsed`.

**Cost.** None.
