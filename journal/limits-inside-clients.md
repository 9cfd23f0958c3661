# Duplicates and losses that happen inside clients

A review of the known issues (a model) asked which of the cases in [the clients' page](../docs/clients.md) a server could mend. These it can't, and Kafka has each too.

| case | why no server can tell |
|---|---|
| A producer without idempotence retries | The batch has no producer id or sequence. A retry has the same bytes as an equal event that is sent on purpose, which must be stored. |
| kafkajs retries an event with no key or partition | The retry goes to another partition, under that partition's next sequence. It is the same request as a second, equal event. |
| kafkajs reports a partial success | Its retry leaves out the nodes that answered the first try. The missing batch was refused, rightly, and is never sent again. In a transaction [a server can tell](bugs/kafka-protocol/atoms-5-kafkajs-skips-a-partition.md). |
| A retry comes over a day late | Producers' sequences can't be kept for ever, since each start of a producer makes a new id. Kafka's `producer.id.expiration.ms` is a day too. |
