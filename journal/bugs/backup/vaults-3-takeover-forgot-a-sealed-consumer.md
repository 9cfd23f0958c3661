# vaults-3: a takeover ended the wait for a `sealed` consumer's wrongly sealed records

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** A consumer was declared `sealed` after the backup, and kept a record that 0.2.0 had sealed wrongly. Erasures waited for it until a takeover. Then its person became `erased`, and the reader library still opened her name.

**Cause.** A takeover knew only the `kept` copies in the newest backup, and only the `sealed` consumers that were declared at the backup. The ledger had no more than the consumers' names, for receipts.

**Fix.** Beside those names, the ledger has the outstanding `kept` copies, and who reads each stream `sealed` or once did. A takeover lists the former, and remembers the latter for when its own search finds something.

**Tests.** `SinceTheBackupTest.andWaitsAsTheOldClusterDidForOneThatMayHaveKeptWronglySealedRecords` and `soItDoesIfThoseRecordsAreFoundOnlyAfterTheTakeover`.

**Cost.** A note for each `sealed` consumer of each stream. After a takeover from a backup with wrongly sealed records, erasures also wait for a consumer that came only after the old cluster had mended them, until `consumer purged`.

**Not covered.** The notes follow within a moment, so a declaration while the keepers are away is lost as in crates-11. So is one in a cluster that was lost before its upgrade.
