# pacts-5: making a stream again fenced its only producer

**Found by** the tester of transactions (a model).

**How it showed.** A stream was deleted and created again between two writes of a transaction. librdkafka failed for good with "fenced by a newer instance".

**Cause.** The new partition had no opening, and answered `INVALID_PRODUCER_EPOCH`. Only the coordinator knows who is fenced.

**Fix.** With no opening, a partition answers what lets the client abort: `UNKNOWN_PRODUCER_ID`, or for Java the old error. The abort reaches the coordinator, which fences a true zombie.

**Test.** `TransactionTest.aStreamThatIsMadeAgainFencesNobody`.

**Cost.** A replaced librdkafka producer may learn of that at its abort, and not at its send.
