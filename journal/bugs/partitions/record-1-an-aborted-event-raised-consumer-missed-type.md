# record-1: an aborted event raised consumer-missed-type

**Found by** the history check before 0.4.0, as checks-4, and shown by the tester of the known issues (a model).

**How it showed.** During a migration, a transaction with a refund was aborted. The alarm said that a consumer had missed it.

**Cause.** The check samples offsets as they are appended, and took each for an event that could be read.

**Fix.** Before it raises the alarm, it reads that offset. That covers compaction and retention too.

**Test.** `WatchTest.anAbortedEventIsMissedByNobody`.

**Cost.** A true alarm comes a second later.
