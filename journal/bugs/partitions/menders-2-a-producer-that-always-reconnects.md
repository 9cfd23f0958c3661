# menders-2: a producer that reconnects after every refusal stays stuck after lost events (open)

**What users can meet.** After `partition restore`, an idempotent producer whose last batches were lost is refused for ever if it opens a new connection for each retry. Make a new producer. No stock client is known to do so, but only librdkafka was tried.

**Found by** the checker of recorded histories (a model), with its hand-made producer.

**Cause.** A partition that has lost events takes a batch past a gap in its sequences only when it is retried on the connection that refused it (`ProducerTrails`). That shows that no earlier batch is still on its way.

**Why it is open.** No fix was tried. Nothing is lost or stored twice.

**Test.** `PartitionRestoreTest.soDoesOneThatReconnectsForEachRetry` is expected to fail. In [the recorded restore](../../checks-before-0.6.0.md) the producer retries once before it reconnects. That was first done in every history, which a second reader (a model) called looser, so the others have their old workload back.
