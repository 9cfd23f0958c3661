# access-6: a node that had just caught up refused a right token for good

**Found by** the reviewer of access control (a model).

**How it showed.** A node was thawed after a user had been added, and answered 401. known-9 is a duplicate.

**Cause and fix.** A look-up missed, the node caught up, and the test of freshness that followed passed. That order is in some fifteen places. So `GrantLease.isCurrent` is now false for the first half second after a node catches up, which covers them all. The admin API also asks before it looks.

**Answers that are no denials** came from an image of any age. They now wait for `Metadata.recent`, which costs nothing on a node that the controller has just told, and otherwise asks the controller and the keepers. That covers the lists of topics and groups, DescribeConfigs, OffsetFetch, topics by id, a stream's statistics and lag, `quarantine show` and lent keys. A change of a topic's settings waits until it binds every node, and a node that is out of touch doesn't call a batch too large.

A node that is cut off from the controller together with half of the keepers answers from what they have. It can't tell that from a controller that is down, when reads must go on.

**Tests.** `GrantLeaseTest.aNodeThatHasJustCaughtUpDeniesNobodyOnALookUpFromBefore`, and `OldImageTest`.

**Cost.** Real denials are put off for that half second. With the controller and the keepers both away, those answers are refused, so a consumer can't fetch its committed offsets. While a node is silent, a change of topic settings takes 6 s longer.
