# kafka-11: a deleted stream's offsets were listed for its successor

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** Groups whose coordinator was frozen at the deletion listed the old offsets.

**Cause.** The coordinator compares streams' ids only when topics are asked for by name.

**Fix.** A request for all offsets is made twice, the second time by name and id.

**Test.** `ListenerEdgesTest.aDeletedStreamsOffsetsAreNotListedThoughTheirCoordinatorMissedTheDeletion`.

**Cost.** The old rows stay until their group is deleted.
