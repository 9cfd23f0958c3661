# guilds-2: while a transaction was open, resetting a group to a time skipped events

**Found by** the tester of clients and connectors (a model).

**How it showed.** With a transaction open at offset 1, `kafka-consumer-groups --to-datetime` put a group at 12, past ten acknowledged events of that time.

**Cause.** A `read_uncommitted` caller was given the end past open transactions, but its search by time stopped before them. Tools take "no such event" to mean that end.

**Fix.** Both questions are answered from the same view of the log, chosen by the isolation level. The special timestamp that stood for the further end is gone.

**Test.** `TransactionTest.aSearchByTimeReachesAsFarAsTheEndThatTheSameReaderIsGiven`.

**Cost.** None.
