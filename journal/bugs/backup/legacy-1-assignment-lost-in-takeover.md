# legacy-1: after a takeover, an erased person's event that had been assigned out of quarantine was served again

**Found by** the tester of the fixes for drills and takeovers (a model).

**How it showed.** An event was assigned after the backup, and its owner erased. The cluster that took over served her name.

**Cause.** The backup has the event under the quarantine key, and no assignment. The fix of rescue-12 withheld such events only while the cluster was a drill.

**Fix.** The ledger hears that a backup lacks an assignment before that is confirmed. A takeover from such a backup, or from one that can't tell, withholds whatever is under that key until it is destroyed. Its own backups pass that on.

**Test.** `SinceTheBackupTest.noTakeoverServesAnErasedPersonWhoseAssignmentItLost`.

**Cost.** Such a stream's other quarantined events are withheld too. The operator must assign the events again, and `quarantine show` opens any of them for that, an erased owner's included. Keeping each assignment in the ledger would end both, and was not tried.
