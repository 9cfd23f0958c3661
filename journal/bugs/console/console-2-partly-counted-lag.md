# console-2: lag that was partly counted was shown as exact

**Found by** the tester of the console (a model).

**How it showed.** A consumer that was 60,000 orders and 500 refunds behind showed 53,692 and a green 0.

**Cause.** The page read neither `counted` nor `offsets_behind`.

**Fix.** Such a consumer shows "at least" or "unknown" for each type, has its offsets behind beside its name, and counts as behind.

**Not taken.** As a step of `ConsoleJobsTest` it upset the steps after it, so it has a cluster of its own.

**Tests.** `ConsoleLagTest`.

**Cost.** None.
