# panels-8: the time left ran out early under a low limit

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** It showed "5 min" for a run of 8.5, and then "1.0 s" for 45 s.

**Cause.** It went by the limit, but each node has only its share, and the last ranges run on fewer nodes.

**Fix.** Where ranges take long, the page says "at least", and "unknown" once that time has run out. The estimate itself is no better.

**Test.** `ConsoleAnswersTest.theTimeLeftCountsDownWhileARangeTakesMinutes`.

**Cost.** None.

**Expected to fail.** `LimitedBackfillTest.itTakesAboutTheTimeThatItsLimitImplies`. Giving idle nodes' shares to the busy ones would mend it, and was not tried.
