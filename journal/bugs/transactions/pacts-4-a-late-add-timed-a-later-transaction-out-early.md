# pacts-4: a late add timed a later transaction out early

**Found by** the tester of transactions (a model).

**How it showed.** An `AddPartitionsToTxn` arrived 10 s late, after its repeat and the commit. The next transaction was aborted after 4 s of its 10, and librdkafka failed for good.

**Cause.** Adds were never challenged, so the late one began a transaction, whose clock ran while the producer was idle.

**Fix.** That of pacts-3: an add counts only on the id's current connection.

**Test.** `DelayedRequestsTest.aLateAddStartsNoClock`.

**Cost.** That of pacts-3.
