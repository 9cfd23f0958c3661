# feeds-9: a position that was deleted at the source stayed here

**Found by** the tester of clients and connectors (a model).

**How it showed.** A group was deleted at the source for a replay, and then started here. It got the last 100 of 1,000 events.

**Cause.** A copied position was only ever replaced.

**Fix.** Until promotion, every group that has a copy is asked for by name, and a position that the source no longer has becomes -1, which means none. Deleting it was rejected, since the coordinator refuses that while a member subscribes to the stream. After promotion nothing is withdrawn: the topic is meant to go then, and its positions with it.

**Test.** `ImportFaultsTest.aPositionThatIsDeletedAtTheSourceGoesHereToo`.

**Cost.** Each pass reads the shards' offsets once more.
