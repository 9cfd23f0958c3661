# kafka-3: running consumers missed the first events of a stream that was made again

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A consumer at offset 10 waited on the new, empty stream, and then got its events from 10 on.

**Cause.** A consumer was let wait past the end of any partition that had had no append. That was meant for imports and restores.

**Fix.** An empty partition spares it only if the stream is an import, is being restored or was, or is the cluster's own.

**Test.** `SkippingTest.aConsumerOfAnEarlierStreamOfTheNameIsOutOfRangeWhileTheNewOneIsEmpty`.

**Cost.** Nothing that was measured.

As on Kafka, a consumer that doesn't fetch until the new log has passed its offset notices nothing.
