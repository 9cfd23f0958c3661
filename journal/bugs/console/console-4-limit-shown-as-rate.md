# console-4: a backfill's limit was shown as its rate

**Found by** the tester of the console (a model).

**How it showed.** A stalled backfill with a limit showed that rate, and a time left.

**Cause.** Only a backfill with no limit could count as stalled.

**Fix.** A limit is shown as "at most". After a minute with no progress, the rate and the time left are unknown.

**Tests.** `ConsoleJobsTest.aLimitedBackfillShowsATimeLeftFromItsStart` checks the first part. The stall has no test.

**Cost.** None.
