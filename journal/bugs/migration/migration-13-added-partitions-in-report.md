# migration-13: added partitions falsified a finished migration's report

**Found by** the reviewer of migration (a model).

**How it showed.** Their events counted as history that was never sealed.

**Cause.** A partition with no ranges was taken for one that had yet to plan them.

**Fix.** A partition that began in that generation reports no history.

**Test.** `MigrationTest.partitionsThatAreAddedLaterAreNoPartOfTheReport`.
