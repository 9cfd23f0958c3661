# hunch-42: a false `erased`, through the key of a revoked backup

**Found by** the tester of backups and recoveries (a model), by reading. A test then showed it.

**How it showed.** An unsearched backup had a value that an earlier release had left in the clear, and the stream had since deleted that event. The next backup counted as sound. Once the first was revoked the person was `erased`, though the second still opened the first one's chunk.

**Cause.** A backup took over its parent's key and chunks whether or not they were known to be sound. The suspicion was of ids in quotes that a backup seals on the way out before the switch, which is one way to make such a chunk.

**Fix.** Nothing is taken over from a backup that awaits its search. Backups from before the switch may share already, so the stream's own search vouches for one only if it does for every earlier unsearched one of that generation.

An earlier release's backups that share a key still do. Revoking one leaves its files open to whoever has a later one's secret, though no command reads them so.

**Test.** `EarlierBackupsTest.noLaterBackupTakesOverTheKeyOrTheChunksOfOneThatIsUnsearched`. `butNotForOneFromTheMiddleOfAMigrationThatEndedBeforeTheSwitch` now expects the later backup to await its search too.

**Cost.** A backup copies a stream afresh while the one before it is unsearched, and more old backups need `backup verify`.
