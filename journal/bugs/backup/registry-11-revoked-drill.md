# registry-11: a drill of a revoked backup never heard of a later policy

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** A drill's backup was revoked, and the stream then migrated. The drill went on serving an erased person, with no alarm.

**Cause.** A policy was noted in the ledger only for streams in unrevoked backups.

**Fix.** It is noted for every stream that any backup has ever held.

**Test.** `DrillTest.aDrillOfARevokedBackupHearsOfALaterPolicy`.

**Cost.** None.
