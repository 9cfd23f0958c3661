# kafka-5: librdkafka failed on a stream of unwanted events

**Found by** the reviewer of the Kafka listener (a model), and again as promises-1 by the tester with a recorded history and as connectors-11 by the tester of connectors (both models).

**How it showed.** A consumer with `--types` got `MSG_SIZE_TOO_LARGE` on every fetch after the tenth that had only other types, and kcat exited. Gaps at the end of an import did the same.

**Cause.** librdkafka takes an answer that has bytes and yields no record for a message that was cut off. It doubles the fetch size each time, and reports an error from 1 GiB on. Our placeholders and empty batches were such answers.

**Fix.** It gets a commit marker at the last unwanted offset, which its reader exempts (`rd_kafka_msgset_reader_run` in 2.0.2). So does any client on Fetch version 11, which is how kafkajs is told apart, since it gives no name. kafka-python 2.0 would deliver a marker as an event, and keeps the placeholder.

**Test.** `SkippingTest`, and the filtered consumers of `StockClientsTest`, which now sit through 16 separate unwanted appends.

**Cost.** 78 bytes for each partition whose answer ends in unwanted events.
