# rows-3: a backup from before the policy served an erased person's assigned event

**Found by** the tester of recoveries (a model).

**How it showed.** A plaintext stream was backed up and migrated. A quarantined event was assigned to Ben, who was erased. The drill, the takeover and the new cluster after its migration all served that event.

**Cause.** Only what was stored under a quarantine key was withheld, and this event was not sealed at all. Assignments were not counted for a backup of a stream with no policy, and a takeover marked only the keys that the backup had listed.

**Fix.** Every backup notes its streams' counts. Where assignments may be missing, reads also withhold what the later policy finds nobody to own, which covers a second migration too. A takeover lists and marks the key that its own migration will use.

**Test.** `SinceTheBackupTest.aBackupFromBeforeThePolicyShowsAQuarantinedEventOnlyIfNoneWasAssigned`.

**Cost.** One more note in the ledger for each such stream in a backup. After a takeover from an earlier release's backup, a stream whose later policy quarantines holds erasures until `quarantine destroy`.
