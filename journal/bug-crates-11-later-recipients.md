# crates-11: after a takeover, receipts left out a consumer that was declared since the backup

**Found by** the tester of the operator's tools (a model).

**How it showed.** A consumer was declared `open` after the last backup, and read Ben. His receipt named it as unconfirmed, but the same receipt from the cluster that took over named nobody.

**Cause.** The fix of rescue-4 carried the recipients only in a backup's manifest.

**Fix.** A log node keeps their names in the ledger (`LaterRecipients`), and a takeover inherits those.

**Test.** `SinceTheBackupTest.aTakeoverKnowsWhoWasGivenPersonalDataSinceItsBackup`.

**Cost.** A note in the ledger for each such consumer.

**Still open, with no fix.** A stream with no policy must be served while the keepers are away, also to a consumer that is new. If the log nodes are lost before the keepers return, nothing that survives knows of it.
The note is written in the background for that reason, so it can also be a moment behind. `SinceTheBackupTest.evenIfTheKeepersWereAwayFromThenOn` is expected to fail.
