# guilds-6: migrating a table that was within `retention.bytes` deleted most of its rows

**Found by** the tester of clients and connectors (a model).

**How it showed.** A compacted plaintext stream with a limit of 8 MiB had 80,000 rows. `migrate run` verified them all, and within 20 s of retirement about 47,000 were gone.

**Cause.** Sealed events don't compress, so history can outgrow the limit by being migrated. That is why range files aren't counted. But a pass follows retirement by itself, and turns them into survivors, which were.

**Fix.** Survivors from before the marker aren't counted either. As in a log, they go once later events fill the limit by themselves.

**Test.** `CompactedMigrationTest.aTableWithinItsLimitOfSizeKeepsItsRowsUntilLaterOnesFillThat`.

**Cost.** Such a table can take its limit, and its sealed history besides. Rows that 0.4.0 deleted can come back only from a backup.
