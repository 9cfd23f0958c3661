# connectors-4: a compacted topic's import stopped with a false mismatch

**Found by** the tester of connectors and imports (a model).

**How it showed.** After a pause of the keepers, an event was "missing here" that the source no longer had either.

**Cause.** The comparison had read the source before the copier, and compaction came in between.

**Fix.** A missing event stops the import only if the log had passed it when the comparison's reader was opened. Otherwise the reader is opened again.

**Test.** `RunComparisonTest.anEventThatWasReadBeforeItCouldBeCopiedIsReadAgainAndStopsNothing`.

**Cost.** A real loss is reported a second or two later.
