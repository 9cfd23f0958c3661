# draws-1: a tiny node's shard had room for one transactional id

**Found by** 200 new `transfer` seeds, of which eight failed: 930000002, -028, -097, -125, -174, -187, -191 and -199.

**How it showed.** A producer with a new id never committed, and `transactions-refused` was raised.

**Cause.** A sixth of the seeds give their nodes 128 KiB, so that caches evict. A shard then had 682 bytes for ids. No real node is that small.

**Fix.** The ids' budget is at least 1 MiB, as other budgets have a floor. The scenario is unchanged.

**Cost.** None on a real node.

**Test.** `TransactionLimitsTest`, and those seeds.
