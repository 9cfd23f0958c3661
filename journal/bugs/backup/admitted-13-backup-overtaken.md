# admitted-13: a backup failed if a migration began during it

**Found by** the history check (written by a model), and then admitted in the manual.

**How it showed.** `backup create` ended with "Run it again".

**Cause.** The backup would have held plaintext of a stream with a policy, so it was rightly refused, and nothing tried again.

**Fix.** `BackupJob` revokes it and begins again, up to three times, after any change that a new backup would not mind. Restarting only that stream would have left the backup without a common cut.

**Test.** `BackupTest.aBackupThatAMigrationOvertakesIsRevokedAndBegunAgain` and `WholeTransactionsTest.aBackupBeginsAgainIfTheFirstOneComesMeanwhile`.

**Cost.** `backup list` shows the revoked tries, and their files stay at the destination.
