# chronicles-1: a recovery tore new ids' transactions, and didn't name them

**Found by** the tester of recorded histories with recoveries (a model).

**How it showed.** Producers with new ids committed while one node was cut off, and the other two disks were then lost. Seven transactions kept one of their two events. The recovery named three.

**Cause.** Every name came from the coordinators, and a survivor that was behind had never heard of the others.

**Fix.** Each partition and each shard of the groups keeps the ids that have last written to it (`RecentIds`). A coordinator's recovery asks every log node for those, and names the ones that it lacks. A transaction that kept any part is known where that part is.

**Test.** `TransactionTest.aRecoveryNamesAnIdThatItsCoordinatorHasLostAltogether`.

**Cost.** A replica keeps about 200 ids, in up to 16 KB of its snapshot. An id is missed if that many others have since written to every surviving part. The recovery waits 2 s more for a dead node, and may name ids that had only expired.
