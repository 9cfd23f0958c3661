# pacts-1: a backup made the live cluster lose events of acknowledged transactions

**Found by** the tester of transactions (a model), and as annals-2 by the tester of recorded histories (a model).

**How it showed.** `backup create` ran beside transactional producers whose transactions didn't all use the same partitions. Three runs of five backups tore 7, 5 and 3 of about 2,300 transactions. The missing event was aborted 5 to 10 s after its commit was acknowledged, with `transaction-lost`.

**Cause.** The coordinator remembered by id whether it had told the participants an outcome. A backup's pause tells them outside the id's turn. If the producer had just begun its next transaction, memory had that one while the table still showed the last. So the last one's ending was noted for the next, whose own was never sent.
A participant asked later, and by then the coordinator had forgotten it.

**Fix.** That memory is kept by transaction number. Moving the pause into the id's turn would not work: a commit that an earlier pause holds occupies that turn.

**Test.** `TransactionTest.pausesThatMeetTheNextTransactionsBeginningLoseNothing`. Without the fix it lost 5 of 30 events. The earlier tests used the same partitions each time, so the next opening mended the missed end.

**Cost.** None. Transactions that 0.4.0 tore can't be mended: their lost events look like true aborts.
