# wilds-12: find-hanging failed for a broker

**Found by** the tester of cases from public reports (a model).

**How it showed.** `kafka-transactions find-hanging --broker-id` exited with "Failed to describe producers" on a healthy cluster.

**Cause.** The tool asks a broker about every replica that it has, and only leaders answered.

**Fix.** A sound follower that knows of a leader answers from what it has applied.

**Test.** `TransactionTest.everyReplicaDescribesTheProducers`.

**Cost.** None.
