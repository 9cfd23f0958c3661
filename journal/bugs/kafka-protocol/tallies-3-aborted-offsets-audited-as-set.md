# tallies-3: the audit trail said that aborted offsets were set

**Found by** the fixer of transactions (a model), from a lead of the tester of transactions.

**How it showed.** A Java program that picks its own partitions sent offsets in a transaction, and aborted it. `audit list` showed `offsets set`, `done`.

**Cause.** A transaction's offsets pass the same checks as a plain commit, and got the same record.

**Fix.** Their record is `offsets send`, and names the transactional id. Recording only at the commit would lose the sender if the shard's leader changed in between.

**Test.** `TransactionalClientsTest.theAuditTrailDoesNotSayThatAbortedOffsetsWereSet`.

**Cost.** The trail doesn't say how the transaction ended.
