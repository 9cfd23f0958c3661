# amend-1, amend-8: a backup after an amendment lost what the amendment meant for earlier events

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** A drill served the phone of an erased courier, which the cluster masked (amend-1). A consumer of a newly listed type got none of that type's earlier events from a restored cluster (amend-8).

**Cause.** The cluster masks and types such events as it reads them, by the versions of the policy in each partition. A backup copied them as stored, and a restored stream has only the newest version.

**Fix.** `ChunkReader` opens them and seals them afresh, wherever an amendment may have changed an owner or a type, and for as long as the stream is listed for misplaced values. Backups from before it was listed count as plaintext, as in operator-1.

**Test.** `AmendedBackupsTest.aLaterBackupSealsAfreshWhatTheClusterHadSealedBeforeIt` and `aBackupStoresEventsUnderTheTypeThatAnAmendmentGaveThem`.

**Cost.** The first backup of those events is as slow as one in a migration.
