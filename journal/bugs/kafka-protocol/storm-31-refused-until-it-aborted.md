# storm-31: a transactional producer was refused without end after its leader came back

**Found by** the simulation, in `table` seed 707001049 at 219e8694.

**How it showed.** For 75 s, a healthy leader answered every try of one batch with "Send it again". Nothing was lost or wrong.

**Cause.** After an abort, a connection refuses a batch of librdkafka or kafkajs until it comes again, and all later ones meanwhile. Here the leadership moved just after the refusal, so the batch came again to another node.
When the leadership came back, the first connection still waited for it. Only another abort or a new connection would have ended that.

**Fix.** A refusal that is unanswered holds later batches back only in its own term. In a later one, the next batch is refused in its place.

**Test.** `TransactionTest.aReturningLeaderDoesNotWaitForABatchThatWasSentAgainToAnother`.

**Cost.** None.
