# disks-5: a lost node's replica was sent to a node whose disk was full

**Found by** the tester of disks (a model).

**How it showed.** Of five nodes, one was full and another was killed. One of its six replicas was placed on the full node, and still waited after 210 s, though another node had room.

**Cause.** `Planner` and `ByteEvener` counted zones, replicas and bytes held, and never free space. Nothing gave a move up.

**Fix.** They are given a `Room` from the health reports. A partition goes only to a node with room for its present size above the reserve, less what other moves may bring. A move that only evens needs twice that. This holds for new streams, drains, lost nodes and evening. A moving partition that has a full node among its new replicas is moved off it, and holds no other move up. Other groups go to a full node only if they would otherwise lack a replica. A full node is never made the preferred leader.

**Not chosen.** Treating a full node as a silent one: its partitions would then not be evened, so adding a node would not relieve it. Taking its leaderships away: its own trims are what makes room on it soonest.

**Tests.** `PlacementTest.aFullNodeIsGivenNoPartitionUntilItHasRoom` and `movesToANodeThatHasFilledGoElsewhere`, and `ByteEvenerTest.noPartitionIsSentWhereItDoesNotFit`.

**Cost.** If a zone's nodes are all full, a partition has two replicas in another zone until there is room.
