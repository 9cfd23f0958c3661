# storage-10: `partition recover` counted learners as a majority

**Found by** the reviewer of storage, by reading (a model).

**How it showed.** With one voter and two sound learners left of five hosts, no leader could be elected, and the recovery was refused as needless.

**Cause and fix.** `lostMajority` counted hosts. It now counts sound voters, against the number that the best log has.

**Test.** `PartitionRecoveryTest.learnersMakeNoMajority`.

**Cost.** One more field in `partition show --json`.
