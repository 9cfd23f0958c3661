# storm-22: a clock that was ahead made an earlier release's backup pass for sound

**Found by** the check of promises, in reading every use of the wall clock. It was shown in the simulator only.

**How it showed.** A backup began in mid-migration while the clocks were an hour ahead. After the upgrade nobody was asked to search it, so a value that it had in the clear would have outlived `erased`.

**Cause.** [legacy-3's fix](legacy-3-backup-from-mid-migration.md) compared the backup's time with those of the migration's steps.

**Fix.** Nothing but those times orders the two, so a stream's own search vouches for no earlier release's backup once the stream has been migrated.

**Test.** `EarlierBackupsTest.norIfTheClocksWereAheadWhenThatOneBegan`.

**Cost.** After an upgrade, erasures wait for `backup verify` of every such backup of a migrated stream. The upgrade's steps already include that command.
