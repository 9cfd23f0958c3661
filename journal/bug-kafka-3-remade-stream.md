# kafka-3: running consumers missed the first events of a stream that was made again

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A consumer at offset 10 waited on the new, empty stream, and then got its events from 10 on.

**Cause.** A consumer was let wait past the end of any partition that had had no append. That was meant for imports and restores.

**Fix.** An empty partition spares it only if the stream is an import, is being restored or was, or is the cluster's own.

**Test.** `SkippingTest.aConsumerOfAnEarlierStreamOfTheNameIsOutOfRangeWhileTheNewOneIsEmpty`.

**Cost.** Nothing that was measured.

**Still open.** A consumer that doesn't fetch until the new log has passed its offset notices nothing. The recorded history's `desk` run showed it for 2 streams in one run and 13 in another. That scenario fills each stream as soon as it is made. A fetch names neither the stream's id nor anything else of its past. What is left to try is to remember, for each consumer's name, that it read a deleted stream of this name.
