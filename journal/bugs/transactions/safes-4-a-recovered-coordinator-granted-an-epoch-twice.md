# safes-4: a recovered coordinator granted an epoch twice

**Found by** the tester of backups and recoveries (a model).

**How it showed.** A producer restarted while one node was down, and the other two disks were lost. After the recovery a new instance got the same producer id and epoch. The old one's commit was acknowledged, and committed half of the new one's transaction.

**Cause.** The survivor raised the last epoch that it knew of.

**Fix.** The first claim after a recovery gets a new producer id.

**Test.** `TransactionTest.anEpochThatOnlyLostCoordinatorsKnewIsNotGrantedAgain`.

**Cost.** None.
