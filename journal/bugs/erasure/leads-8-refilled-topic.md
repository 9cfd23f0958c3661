# leads-8: the erasure topic could not be recovered

**Found by** a reviewer of the design (a model), and then shown by a tester (a model).

**How it showed.** With every replica lost, it had no leader for good, and could not be deleted.

**Cause.** Recovery needs a replica, and the topic is made only when it is missing.

**Fix.** `partition recover` and `recover-all` discard it, and its service makes it again from the ledger. It gets a new id, so that a lost replica which returns can't disturb it.

**Test.** `ErasureTopicTest.aTopicThatHasLostEveryReplicaIsFilledAgainFromTheLedger`.

**Cost.** Consumers must commit on it again.
