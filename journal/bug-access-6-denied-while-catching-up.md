# access-6: a node that had just caught up refused a right token for good

**Found by** the reviewer of access control (a model).

**How it showed.** A node was thawed after a user had been added, and answered 401. known-9 is a duplicate.

**Cause and fix.** A look-up missed, the node caught up, and the test of freshness that followed passed. That order is in some fifteen places. So `GrantLease.isCurrent` is now false for the first half second after a node catches up, which covers them all. The admin API also asks before it looks.

**Still open.** A few answers that are no denials still come from an image of any age, such as an unknown stream in DescribeConfigs, or a list of topics that omits a new one.

**Test.** `GrantLeaseTest.aNodeThatHasJustCaughtUpDeniesNobodyOnALookUpFromBefore`.

**Cost.** Real denials are put off for that half second.
