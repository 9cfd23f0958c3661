# tallies-1: a recovery's survivor aborted a committed transaction that it held whole

**Found by** the fixer of transactions (a model), from a designer's lead, in the simulator.

**How it showed.** A replica stopped just before a commit, and the producer committed more. The other two were lost. After the recovery, the acknowledged event on the survivor was a gap.

**Cause.** The survivor asks the coordinator about what it has open, and that remembered only the id's last two commits.

**Fix.** An id keeps its last 16 unbroken runs of commits. An abort or a change of coordinator ends a run. A run across terms would be longer, but would commit a transaction that was open when its coordinator's record was lost.

**Test.** `TransactionTest.aSurvivorThatIsManyTransactionsBehindEndsItsLastAsThatWasDecided`.

**Cost.** An id takes 40 bytes more for each run. A survivor that is further behind still aborts the transaction, and raises `transaction-lost`: only a record without bound could tell it.
