# registry-16: a second takeover gave out the first one's offsets again

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** Two takeovers from one backup both went on at 10^12 past its end. A consumer that had read five events after the first missed five after the second.

**Cause.** A takeover skipped once from the backup's end, whatever had been skipped since.

**Fix.** Each node notes in the ledger the highest multiple of 10^12 that its partitions have reached. A takeover notes one that is 32 further before it opens, and each partition skips to at least that. It is never below 32 times the keepers' epoch, which covers earlier releases' takeovers.

**Test.** `TakeoverTest.aSecondTakeoverFromTheSameBackupGivesOutNoOffsetAgain`, and `RestoredTogetherTest.aTakeoverSkipsPastARecoveryThatCameAfterItsBackup` and the test after it. The test site now expects each takeover's own multiple, where it expected one skip.

**Cost.** A first takeover skips 32 times 10^12 offsets, where it skipped 10^12.

The first try went on from the very next multiple. But a recovery's skip is noted up to half a second after it is made. A cluster that was lost in that time had its offsets given out again.
