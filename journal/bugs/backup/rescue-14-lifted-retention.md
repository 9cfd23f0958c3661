# rescue-14: a takeover brought back a retention that had been lifted, and deleted what it had restored

**Found by** the tester of backups and recovery (a model).

**How it showed.** A stream that kept events for 40 s was backed up, and then told to keep them for ten years. A drill had all 100 events and refused `stream alter`. Ten seconds after its takeover they were gone.

**Cause.** A restore took the backup's retention, and nothing told it of a later one.

**Fix.** The ledger notes the retention of every stream that some backup has. A takeover keeps by the longer of that and the drill's, and a drill's can be lengthened.

**Test.** `SinceTheBackupTest.aTakeoverKeepsWhatALongerRetentionDoes`.

**Cost.** One note for each stream. A retention that was shortened since the backup must be shortened again, and 0.2.0 noted no change.
