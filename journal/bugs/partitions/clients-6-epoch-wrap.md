# clients-6: good events were refused after 32,768 bad ones

**Found by** the tester of stock clients (a model).

**How it showed.** librdkafka's epoch went from 32,767 to 0, and every batch then got `INVALID_PRODUCER_EPOCH`.

**Cause.** Epochs were compared as plain numbers.

**Fix.** A lower epoch is old only if it is at most 16,384 lower. A higher one is old if it is at most 1,024 behind, across the wrap.

**Test.** `ProducerAnswersTest.epochsGoOnFromTheHighestToZero`.

**Cost.** A producer that has had over 16,384 batches refused since its last good one on a partition can still be taken for old there. Nothing is stored wrongly.

**Rejected.** Calling only the last 1,024 epochs old would store a late batch twice: a producer goes through that many in two seconds. The first test jumped from 1 to 32,000, which is inside the 1,024.
