# pacts-2: Java's aborted batch was committed with its next transaction

**Found by** the tester of transactions (a model).

**How it showed.** One Produce request was delayed past `delivery.timeout.ms` during `commitTransaction`. The program aborted and went on. Readers got the aborted debit without its credit, with clients 3.9.1 and 4.4.0.

**Cause.** Partitions didn't challenge Java's batches after an abort, since that client was thought to take a new epoch. It doesn't if a batch fails on its first try while it is committing. Its next batch waited at the gap, until the late one filled it.

**Fix.** After an abort Java's batches count only once they have come twice, like other clients'. Such a batch is written across a gap: Java sends again only its earliest unsettled batch, so what is missing was given up. Error 59 at the gap was not used, since by its source Java retries that until it times out.

**Test.** `DelayedRequestsTest.javasLateBatchStaysOutAndItsNextGoesAcrossTheGap`, and the two after it.

**Cost.** After an abort, Java retries once on each partition, and logs `NOT_ENOUGH_REPLICAS`.
