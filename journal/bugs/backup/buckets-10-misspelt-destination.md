# buckets-10: a backup to a misspelt S3 URL was complete, and replaced the last real one

**Found by** the tester of the operator's tools (a model).

**How it showed.** `S3://` and `s3a://` went to local folders of those names. A prefix with `//` was written to SeaweedFS, which didn't list it. Each was "complete", so the backup from before a migration was revoked.

**Cause.** Anything but `s3://` passed for a folder, and nothing checked that a restore could find the manifest.

**Fix.** A destination that is blank or looks like a URL is refused. A backup fails unless its destination lists the manifest. Refusing `//` would have shut out backups on stores that take it.

**Test.** `ObjectStoreTest.aMisspeltUrlIsNotTakenForAFolder` and `BackupTest.aBackupThatItsDestinationDoesNotListFailsAndReplacesNone`.

**Cost.** One more listing. A destination that refuses to list is still believed, since `--full` needs only the right to write.
