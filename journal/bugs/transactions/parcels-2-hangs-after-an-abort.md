# parcels-2, parcels-3: Sarama and librdkafka hang in transactions after an abort

**Found by** the tester of clients (a model).

**How it shows.** With no fault, Sarama's `SendMessages` never returns in the transaction after an abort (parcels-2). librdkafka's later abort blocks for the whole transaction timeout if a first batch is in flight (parcels-3). Readers wait for the open transaction. Both programs end on Apache Kafka.

**Cause.** After an abort, `TransactionGate` refuses each partition's next batch once, to keep a late batch out of the next transaction. Neither client copes with that refusal there.

**The bug is still open.** Proposed, for those two clients: the first connection that writes in an opening owns it, unrefused, and any other is refused. Taking a batch on a connection whose earlier ones were all answered would let late batches in again.

**Test.** `testing/bugs/transactions/parcels-2.py` and `testing/bugs/transactions/parcels-3.py` are expected to fail. parcels-2 needs `testing/acceptance/install-current-clients`.
