# clients-4: answers with append times outgrew the fetch's limit

**Found by** the tester of stock clients (a model).

**How it showed.** librdkafka dropped the connection at each answer over its `receive.message.max.bytes`.

**Cause.** Batches were split by time, with a header each, after the limits had been applied.

**Fix.** The last batches that then pass the request's limits are dropped.

**Test.** `ListenerEdgesTest.eventsWithAppendTimesKeepToTheFetchsLimit`.

**Cost.** Nothing that was measured.
