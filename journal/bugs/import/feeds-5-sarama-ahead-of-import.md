# feeds-5: a Sarama group that moved ahead of an import got old events again

**Found by** the tester of clients and connectors (a model).

**How it showed.** It had committed 900 at the source, and the import had reached 100. It was given events from 100.

**Cause.** Only a fetch past the end was made to wait. Sarama compares its commit with the log's end first, and resets.

**Fix.** Until an import is promoted, OffsetFetch withholds a position past the log's end, with an error that clients retry. The Java client and librdkafka are spared, since they wait at the fetch and can read other streams meanwhile. Sarama gives no name by default, so it can't be singled out.

**Test.** `ImportFaultsTest.aClientThatMightResetIsNotGivenAPositionThatTheImportHasNotReached`. The finder's script waits for Sarama to be given its partition before it lets the import go on, so it now stops there. With 20 s in place of that wait, Sarama got events 900 to 999.

**Cost.** Other clients wait for all of their partitions while one is behind, and such a request asks each partition's leader.
