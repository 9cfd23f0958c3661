# registry-16: a second takeover gave out the first one's offsets again

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** Two takeovers from one backup both went on at 10^12 past its end. A consumer that had read five events after the first missed five after the second.

**Cause.** A takeover skipped once from the backup's end, whatever had been skipped since.

**Fix.** Each node notes in the ledger the highest multiple of 10^12 that its partitions have reached. A takeover notes the next one before it opens, and each partition skips to at least that. It is never below the keepers' epoch, which covers earlier releases' takeovers.

**Test.** `TakeoverTest.aSecondTakeoverFromTheSameBackupGivesOutNoOffsetAgain`. The test site now expects each takeover's own multiple, where it expected one skip.

**Cost.** A takeover may skip several times 10^12.

**Still open.** The skip of a `partition recover` is noted up to half a second after the first append that follows it. A cluster that is lost in that time leaves it unnoted.
