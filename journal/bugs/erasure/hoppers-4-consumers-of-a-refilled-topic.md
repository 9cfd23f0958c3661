# hoppers-4: making the erasure topic again dropped its consumers

**Found by** the tester of connectors (a model).

**How it showed.** After `partition recover-all`, a declared consumer got `TOPIC_AUTHORIZATION_FAILED`, and heard of no later erasure.

**Cause.** The recovery deleted the stream, and left it to `NoticeService` to make another. Declarations go with a stream's id.

**Fix.** `StreamCatalog.discardOwn` replaces the stream in one commit, and carries its consumers over.

**Test.** `ErasureTopicTest.aTopicThatHasLostEveryReplicaIsFilledAgainFromTheLedger`.

**Cost.** The recovery now needs nodes on which the topic can be placed.
