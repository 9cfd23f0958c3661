# rescue-1: a backup served an erased person whom the cluster masked

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** An amendment added an id that a quarantined event had. A drill of a later backup served that person after their erasure.

**Cause.** Reads followed an amendment that names more people, but a backup copied the event as it was stored, and a restore has only the newest policy.

**Fix.** A backup seals such events afresh. In an earlier release's backup, the [search](rescue-3-earlier-backups-unsearched.md) finds them.

**Test.** `AmendedBackupsTest.aLaterBackupHasWhomItNamesInAQuarantinedEvent`.

**Cost.** A backup opens and seals the events from before such an amendment.
