# proofs-11: kafkajs's first sendOffsets always failed

**Found by** the tester of the designs' leads (a model).

**How it showed.** With no fault, `sendOffsets` failed with error 14 in each new producer and after each abort. A job that makes a new producer after an error, as the manual says, never committed.

**Cause.** A producer's first offsets are challenged. kafkajs 2.2.4 lists error 14 for retry under a name that it doesn't give that error. No test called `sendOffsets`.

**Fix.** The challenge is error 3, which it retries, as Java and librdkafka do.

**Test.** `TransactionalClientsTest.kafkajsCommitsOffsetsInItsFirstTransactionAndAfterAnAbort`.

**Cost.** None.
