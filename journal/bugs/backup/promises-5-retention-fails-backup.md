# promises-5: retention on one stream failed every backup

**Found by** the tester with a recorded history (a model).

**How it showed.** Beside a large stream, a busy one with `--retain-bytes` failed six backups of six.

**Cause.** A backup fixed every partition's first offset at its start, and failed if that was gone when its turn came.

**Fix.** It drops what it had of the partition and goes on from the new start, up to the new end. The end moves at most three times, so the backup finishes. A stream that is deleted meanwhile is left out.

**Test.** `BackupTest.aBackupGoesOnWhenEventsOrAStreamAreDeletedBeforeItReachesThem`.

**Cost.** `backup list` still names a stream that was left out so.
