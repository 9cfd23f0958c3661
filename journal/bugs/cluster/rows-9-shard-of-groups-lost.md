# rows-9: with every replica of a shard of the consumer groups lost, its groups and all backups were stuck

**Found by** the tester of recoveries (a model).

**Cause.** A recovery needed a survivor, so the only way on was a takeover.

**Fix.** Such a shard begins again empty, once every one of its replicas answers that it has nothing. The manual has a row for it.

**Test.** `LostGroupsShardTest`.

**Cost.** One new message. The commits are not taken from a backup.
