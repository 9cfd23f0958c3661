# registry-17: a takeover destroyed keys that its survivors had

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** Key shards were recovered after the newest backup, and 100 people were added. A takeover with `--survivors` destroyed all their keys.

**Cause.** The survivors' rows were cut at the limit for tables from the backup's epoch, though they were from a later one.

**Fix.** The limit goes by the epoch of the table that the survivor gives, as in a recovery of key shards.

**Test.** `KeyRecoveryTest.aTakeoverSavesTheSurvivorsKeysFromAfterARecovery`.

**Cost.** None.
