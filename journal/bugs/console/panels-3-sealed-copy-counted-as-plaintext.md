# panels-3: the size of plaintext included the sealed copy

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** 3.6 MB grew to 11 MB during a backfill.

**Cause.** It was the size of all of a partition's files.

**Fix.** Once a partition has a marker, only the events below it count.

**Test.** `ConsolePurposesTest.theSizeOfPlaintextLeavesOutTheSealedCopy`.

**Cost.** None.
