# pacts-3: a late abort tore the next transaction

**Found by** the tester of transactions (a model).

**How it showed.** A connection stalled with librdkafka's first add and its abort. The abort succeeded on another, and the stalled requests arrived between the next transaction's two writes. Its commit was acknowledged, with only the second.

**Cause.** The coordinator challenged only ends, and none in an epoch's first transaction. An abort of nothing left no trace, so the second counted as the first. Any second request on a connection also counted as the answer to a challenge.

**Fix.** Each id has one current connection, checked for claims, adds and ends alike. A newer one replaces it. Any other must bring the same request twice. The exemption for a first transaction is gone.
Two exceptions are for clients that send no greeting, which only an open cluster has. Their newer connections count for claims and adds, since kafkajs aborts after a refused add, and others may connect anew for each claim. And kafkajs's first add of a term counts on any connection.

Three leads beside it were real too. A late `transaction.open` reopened a committed transaction, which then took an aborted one's late batch: a node now ignores openings up to the last end that it was sent. A repeated commit was told "fenced" once a successor had the id. And a backup's failed pause held commits for 10 s more.

**Test.** `DelayedRequestsTest`, and `TransactionTest.aPauseThatFailsHoldsNoCommitAfterwards`.

**Cost.** One retry after an election, if the client was already connected to the new coordinator. Stored transactions lose a field, which 0.4.0 then reads as false. Transactions that were torn this way can't be found.
