# legacy-2: after a takeover, `quarantine destroy` took a living person out of the only backup

**Found by** the tester of the fixes for drills and takeovers (a model). The fix of rescue-13 caused it.

**How it showed.** One event was assigned before the backup, and another after the takeover. `destroy` was accepted, and the backup then restored the second as `null`.

**Cause.** A backup was taken for current if it had the same number of assignments, and the new cluster counted from 0 again.

**Fix.** It must also be this cluster's own.

**Test.** `SinceTheBackupTest.aTakeoverThatLostNoAssignmentServesQuarantinedEventsAndCountsItsOwnApart`.

**Cost.** After a takeover, `destroy` always asks for a new backup.
