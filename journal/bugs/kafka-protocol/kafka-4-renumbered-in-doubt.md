# kafka-4: a Java producer stored an event twice when the next was refused

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A good batch timed out and was committed later. The next got `INVALID_RECORD`, so the client took a new epoch and sent the first again under new numbers.

**Cause.** Each batch's error was chosen alone, though clients read a final error as news of the batches before it.

**Fix.** A final error is given only if the sequence is due, and either the connection acknowledged every batch before it or the batch is a retry. Otherwise the answer is 19. Clients begin their retries at their earliest unsettled batch, so a retry proves that the earlier ones are settled. That also covers a batch held by a silent leader, which the report expected to remain.

**Test.** `ProducerAnswersTest`: the two tests of a final error.

**Cost.** A refused batch that is the first on its connection, in mid-sequence, takes one more round trip.
