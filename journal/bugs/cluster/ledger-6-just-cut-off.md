# ledger-6: just after a cut, `stream delete` didn't wait for the cut-off nodes

**Found by** the tester of the fix to core-3 (a model).

**How it showed.** Two nodes were cut off, and a stream was deleted at once. The command returned in under 3 s, and one of them then acknowledged an append to it.

**Cause and fix.** The wait for the spread gave a node up 3 s after its last watch, but the longer wait applied only 3 s after its last health report. The command now asks every log node for its version, and waits unless all have the change.

**Test.** `MetadataTest.aNodeThatWasCutOffJustBeforeAChangeIsOutlastedToo`.

**Cost.** One call to each log node for each such command, and 1 s more while one is silent.
