# kafka-2: a filtered consumer skipped wanted events after retention

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A librdkafka consumer kept up, was restarted after retention had run, was out of range, and reset to the end.

**Cause.** It commits only past records that it has been given, so its offset stayed at its last wanted event.

**Fix.** Markers (see kafka-5) move the offset that librdkafka stores. One is also sent after a batch whose last offsets are unwanted, or the stored offset would stay behind if nothing followed. The leader now also joins adjoining stretches of unwanted events, so a client that asks for any offset in one is moved on.

**Test.** `SkippingTest`, and the commits checked in `StockClientsTest`.

**Cost.** As for kafka-5.

**Wrong guess.** We expected kafkajs to commit past a marker. It resolves the offset, but commits an answer with no events only if `autoCommitInterval` or `autoCommitThreshold` is set. The test waited in vain.

That left kafkajs, and programs that commit only the events that they are given, to depend on the leader's memory. wire-5 has the rest of the fix.
