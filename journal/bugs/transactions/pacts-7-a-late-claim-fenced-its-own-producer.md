# pacts-7: a late claim fenced its own producer

**Found by** the tester of transactions (a model).

**How it showed.** A producer's first `InitProducerId` arrived after its repeat, during a transaction. librdkafka failed with "fenced by a newer instance", though there was none.

**Cause.** Claims were never challenged, so the late one passed for a new instance.

**Fix.** That of pacts-3: a claim counts only on the id's current connection, or a newer one.

**Test.** `DelayedRequestsTest.aLateClaimDoesNotFenceItsOwnProducer`.

**Cost.** That of pacts-3.
