# crates-11: after a takeover, receipts left out a consumer that was declared since the backup

**Found by** the tester of the operator's tools (a model).

**How it showed.** A consumer was declared `open` after the last backup, and read Ben. His receipt named it as unconfirmed, but the same receipt from the cluster that took over named nobody.

**Cause.** The fix of rescue-4 carried the recipients only in a backup's manifest.

**Fix.** A log node keeps their names in the ledger (`LaterRecipients`), and a takeover inherits those.

**Test.** `SinceTheBackupTest.aTakeoverKnowsWhoWasGivenPersonalDataSinceItsBackup`.

**Cost.** A note in the ledger for each such consumer.

**What was left.** That note was written in the background, so a consumer that first read while the keepers were away was lost with the log nodes. This was first thought to have no fix. [lead-20](../cluster/lead-20-served-before-it-was-recorded.md) has it.
