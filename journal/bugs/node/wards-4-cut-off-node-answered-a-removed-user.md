# wards-4: a cut-off node showed its status to a removed administrator

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** Long after `user remove` had returned, her token got 200 from that node's status, alarms and metrics.

**Cause.** Those routes asked for no lease, so that an operator could see a cluster that has no leaders.

**Fix.** With no lease, they need the word of half of the keepers, as `cluster recover` does. That takes no leader. So does the console's session.

**Test.** `OutOfTouchTest`.

**Cost.** On a secure cluster, a node that hears neither the controller nor half of the keepers says only that. Its scrape fails, on which the shipped rules now alert.
