# owned-3: a partition that was lost in mid-migration could not be restored, and the migration could not end

**Found by** the author of `partition restore` (a model), who recorded it as that command's largest gap.

**How it showed.** The restore was refused during a migration, and the migration waited for the partition's leader. That left a takeover, which drops every stream's events since the backup.

**Cause.** One refusal covered two steps. Only the load needs the migration to be over, since no backup has the old generation. Restarting the partition does not.

**Fix.** The command restarts the partition empty and closed at any stage, if the backup will fit, and the load is refused until retirement has ended. An empty log takes each step with no events. The design expected changes to the steps and to retirement, and allowed this only from `writers` on. None was needed.

If the only backup is from before the migration, `--give-up` restarts the partition empty, and skips its offsets. That backup is then [kept](spanners-1-the-only-copy-was-revoked.md) until the operator revokes it, so a drill can still read the events.

**Test.** `LostInMigrationTest`, which replaces the test of the refusal.

**Cost.** The partition has no readers or producers until the migration ends, and meanwhile its stream can't be amended or backed up. The audit does not cover the restored events, and `migrate report` says so.
