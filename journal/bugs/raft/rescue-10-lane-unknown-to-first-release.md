# rescue-10: an upgrade from 0.1.0 during a backfill never became `healthy`

**Found by** the tester of the operator's tools (a model).

**How it showed.** The upgraded node raised `missing-range`, and the manual's wait for `healthy` didn't end until a second node was upgraded.

**Cause.** Range files are fetched on a connection of a kind that 0.1.0 closes. That was harmless until `healthy` began to wait for those files.

**Fix.** They go by the bulk connection until every node has 0.2.0.

**Test.** The finder's script. `RollingUpgradeTest` waits for `healthy` in mid-backfill, but had passed, since its slow backfill seals no range in that time.

**Cost.** None.
