# hunch-141: a producer was refused by the namesake of a stream that never had an event

**Found by** a review of the fix of [pipes-7](../kafka-protocol/pipes-7-hole-outlived-its-stream.md) (a model), from reading.

**How it showed.** In simulation. A producer that began past sequence 0, as librdkafka does once a deletion has made it give batches up, got `NOT_ENOUGH_REPLICAS` at every retry.

**Cause.** Only a stream that was made again lets a producer begin in mid-sequence. It knew that from its namesake's last offset, and none was recorded for an empty stream.

**Fix.** Empty streams' names are recorded too. They have a limit of their own, so that they push out no name whose offsets matter.

**Test.** `ProducersTest.soDoesOneThatGaveUpItsBatchesOfAStreamThatNeverHadAnEvent`.

**Cost.** Up to 1,000 more small rows of metadata.
