# panels-6: "Waits for" left out a finding that held the erasure up

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** It advised a pause, which freed nothing.

**Cause.** Only an alarm knows of the finding, and it named no stream.

**Fix.** The alarm names it, and the page puts it first among the waits. So it does for a mismatch.

**Test.** `ConsolePurposesTest.anErasureNamesTheFindingThatItWaitsFor`.

**Cost.** None.
