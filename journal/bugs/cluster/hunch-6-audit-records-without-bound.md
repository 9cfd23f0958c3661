# hunch-6: records that waited for the audit trail had no bound

**Found by** the tester of the fixes to late requests (a model).

**How it showed.** While the trail was away, a tool's commits left 5,800 files and 100 MB on each node in 130 s, and all commits slowed to a crawl.

**Cause.** Each commit kept a file, and a retry loop of its own.

**Fix.** One loop offers the oldest 32 to the trail. A change is refused, retriably, once its user has 4 MiB waiting or the node 32 MiB, counting 4 KiB for each file. `cluster recover` and `node vouch` are never refused.

**Test.** `OwedEventsTest`.

**Cost.** Without the controller nodes, a user's changes to offsets from outside a group stop after about 1,000 on a node. Members' commits are not recorded, and go on.
