# lanterns-6, lanterns-5, lanterns-8: the console's times left are wrong or missing

**Found by** the tester of the console (a model).

**How it shows.**

- "The migrations under way end in about 13 s", while one that was begun by itself needs five minutes (lanterns-6).
- A compacted stream's backfill says "unknown" throughout at ordinary limits (lanterns-5).
- Beside other limited backfills, the time falls from 57 s to 14 s with nothing sealed (lanterns-8).

**Cause.** `EstateSurvey.secondsLeft` knows only streams that have a `ScheduledRun`. `pace.js` gives up when ranges are coarse and have gaps. The cause of the third was not traced.

**The bug is still open.** Proposed: count every migration under way, give a bound where there is no estimate, and say so when a backfill waits for others.

**Test.** `testing/bugs/console/lanterns-6.py` is expected to fail. None shows the other two, whose figures the page works out.
