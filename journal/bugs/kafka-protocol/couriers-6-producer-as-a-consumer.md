# couriers-6: an exactly-once job's producer was taken for a stalled consumer

**Found by** the tester of clients and connectors (a model).

**How it showed.** On an open cluster, a filtered job was caught up, and its producer had another client id. That name raised `consumer-stalled`.

**Cause.** Whoever sent a commit was listed as a consumer, with no types.

**Fix.** A transaction's commit lists nobody. If its sender is no consumer, its group is judged as any is that nobody claims.

**Test.** `MembersLagTest.aTransactionsProducerIsNoConsumer`.

**Cost.** Such a group's lag may be listed under its own name, until a member joins again.
