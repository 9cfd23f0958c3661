# final-2: one refused event stalled a transactional librdkafka producer

**Found by** the last tester of purposes and transactions (a model), with real clients under `late_writes: refuse`. Each sent 20,000 events to six partitions, and one in 300 was refused.

**How it showed.** Java's idempotent and transactional producers, and librdkafka's idempotent one, finished in 10 to 18 s with nothing lost, repeated or reordered. librdkafka 2.0.2's transactional one had committed 13 of 200 transactions after 280 s.
Any final refusal would do the same, such as that of a malformed event.

**Cause.** That client keeps its epoch through the abort, and the refused batch keeps its sequences. So its next transaction begins past a gap. A gap got error 19, since its batch usually comes again. This one never did, and the transaction stayed open until its timeout.

**Fix.** After an abort, a batch that comes twice in a row and still has a gap before it gets error 59. The client aborts, and takes a new epoch. The same run then took 22 s, with 55 refused transactions and 45 such aborts.

| weighed | verdict |
|---|---|
| Let a transaction's first batch begin anywhere | It would save the second abort. But a client takes a success as news that its earlier batches are stored, so one wrong guess would commit a torn transaction. A wrong 59 costs only an abort. |
| Error 45 | librdkafka's source makes that fatal for a batch that it thinks is next, and 59 never is in a transaction. |

**Tests.** `TransactionTest.aProducerThatSkipsARefusedBatchIsToldToTakeANewEpoch`, the one after it, and `TransactionalClientsTest.librdkafkaGoesOnAfterALateWriteIsRefused`.

**Cost.** One more flag for each batch, which is read only at a gap.
