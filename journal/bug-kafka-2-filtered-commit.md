# kafka-2: a filtered consumer skipped wanted events after retention

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A librdkafka consumer kept up, was restarted after retention had run, was out of range, and reset to the end.

**Cause.** It commits only past records that it has been given, so its offset stayed at its last wanted event.

**Fix.** Markers (see kafka-5) move the offset that librdkafka stores. One is also sent after a batch whose last offsets are unwanted, or the stored offset would stay behind if nothing followed. The leader now also joins adjoining stretches of unwanted events, so a client that asks for any offset in one is moved on.

**Test.** `SkippingTest`, and the commits checked in `StockClientsTest`.

**Cost.** As for kafka-5.

**Wrong guess.** We expected kafkajs to commit past a marker. It resolves the offset, but commits an answer with no events only if `autoCommitInterval` or `autoCommitThreshold` is set. The test waited in vain.

**Still open.** kafkajs, and programs that commit only the events that they are given, depend on the leader's memory. After a change of leader they are out of range as before. Serving them from the log's start would hide a real loss from a consumer that asks to be told. Sending the stretches to followers fails too: the new leader doesn't know what lies between the last that it heard and where the consumer goes on. What is left to try is to note each type's last deleted offset in the log at a trim.
