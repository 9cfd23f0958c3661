# safes-6: an erasure destroyed kept values in every backup

**Found by** the tester of backups and takeovers (a model).

**How it showed.** A backup predated the migration that gave invoices to `tax`. After an erasure and a takeover the invoice was gone, and still shown as kept.

**Cause.** The guard ended at retirement.

**Fix.** See [ends-2](ends-2-amended-values-lost-their-keep.md). It goes by the listed backups, so a cluster that takes none isn't held up.

**Test.** `MovingValuesTest.aBackupIsGuardedThroughLaterMigrationsUntilItIsReplaced`. Four cases of `RestoredPurposesTest` erased in just this state, and now take a backup first.

**Cost.** Such an erasure waits for the next backup.
