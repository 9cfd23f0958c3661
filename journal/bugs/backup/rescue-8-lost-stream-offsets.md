# rescue-8: after a takeover, a stream that was made since the backup gave its offsets out again

**Found by** the tester of backups and recovery (a model).

**How it showed.** The stream was made again, and a consumer that kept its own position missed 10 of its 20 events.

**Cause.** The takeover made only the restored streams skip offsets.

**Fix.** It also sets a floor, at which every later stream begins. Noting the streams' names in the ledger would miss the newest, and all of an earlier release's.

**Test.** `SinceTheBackupTest.aStreamThatWasLostWholeGivesOutNoOffsetAgainAfterATakeover`.

**Cost.** After a takeover no new stream begins at offset 0, unless it is imported.
