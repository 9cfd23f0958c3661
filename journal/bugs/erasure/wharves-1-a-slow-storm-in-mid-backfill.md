# wharves-1: a list of 200,000 erasures takes 22 to 40 s in mid-backfill on four cores

**Found by** the tester of failures at scale (a model).

**How it shows.** The aim is 20 s. Two thirds of the time pass before anybody is erased: the command reads its list, and previews it in ten parts.

**Cause.** Half of the work was patterns that an ordinary id can't match, and the previews ran in turn. Small nodes that share a machine also give a backfill the same rank as the list's own threads.

**Fix.** Loops in place of those patterns, two previews at once, and a rest for background work. [The figures](../../storms-and-slow-nodes.md#where-a-lists-time-went) are 34.0 s before, and 13.6 and 14.9 s after.

**Tests.** `BulkPoolTest.whileItGivesWayATaskEarnsALongRest`. The rest changes no answer, and no test is timed.

**Cost.** On such nodes a backfill, or a replay of history, nearly stops from a long list's start until 2 s after its end.
