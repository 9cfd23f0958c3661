# crates-3: after an amendment, a restore served an erased person's assigned event

**Found by** the tester of the operator's tools (a model).

**How it showed.** A plaintext stream was backed up and migrated, and a quarantined event was assigned to Ben. An amendment then listed its type, with someone else's id, or went back to `unattributed: refuse`. After Ben's erasure, a drill and a takeover both served his values.

**Cause.** A restore knew only that something had been assigned since its backup. So the fix of rows-3 withheld what the newest policy quarantines, which that event no longer was. A sealed backup had the same fault at the new cluster's next migration.

**Fix.** The ledger notes each assignment of a backed-up stream (`LaterAssignments`). A stream that a later policy masks gets the owners as it is restored. For any other, a takeover saves them in the metadata, and the partition repeats the assignment as it does after a recovery.

**Not taken.** Withholding by every policy that the stream has had would still let the next migration seal the event under the wrong person.

**Test.** `SinceTheBackupTest.anAssignedEventStaysItsOwnersThoughAnAmendmentGivesItToAnother`.

**Cost.** A note of about 150 bytes for each such assignment, kept for ever. An earlier release's assignments are noted only once the cluster that made them has been upgraded, so the other quarantined events are still withheld.
