# pipes-7: an idempotent librdkafka producer was refused by a remade stream

**Found by** the tester of clients and connectors (a model).

**How it showed.** A producer that had heard of the deletion got `NOT_ENOUGH_REPLICAS` from the new stream at every retry.

**Cause.** A connection remembers the earliest batch that it left unacknowledged, and lets nothing overtake it ([kafka-1](../partitions/kafka-1-overtaken-batch.md)). That went by the stream's name. The deletion refused a batch, the client gave it up and went on past its sequence, and the new stream waited for it.

**Fix.** The hole has its stream's id. The first batch that another stream refuses replaces it, so the client's retry is let in.

**Not taken.** Keying the whole trail by the id. A node that has yet to hear of a stream knows no id, and what it refuses then must still hold back the next batch.

**Elsewhere.** Pages, consumers' progress, saved positions and committed offsets go by the replica or the stream's id. `Renumberings` goes by the name, rightly: a connection that a client has left stays left.

**Test.** `ProducersTest.aProducerThatGaveUpBatchesOfTheDeletedStreamGoesOnOverTheSameConnection`.

**Cost.** None.
