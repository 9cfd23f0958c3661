# panels-8: the time left ran out early under a low limit

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** It showed "5 min" for a run of 8.5, and then "1.0 s" for 45 s.

**Cause.** It went by the limit, but each node has only its share, and the last ranges run on fewer nodes.

**Fix.** At first the page only said "at least". Now nodes draw on one limit, which the leader of the stream's first partition keeps (`RateBank`), so those with work get all of it. Shares by each partition's size were weighed: they need no call, but every partition would save up for a whole range, and then all would seal at once.

**Tests.** `LimitedBackfillTest`, and `ConsoleAnswersTest.theTimeLeftCountsDownWhileARangeTakesMinutes`.

**Cost.** Up to 20 small calls a second from each waiting node, and 1,000 in all. A limited backfill waits while that partition has no leader.
