# legacy-3: a stream's search vouched for a backup that was sealed wrongly

**Found by** the tester of the fixes for earlier releases' data (a model).

**How it showed.** 0.2.0 backed a stream up in mid-migration, and left an address in the clear there. Upgraded nodes finished the migration before the switch. The backup was taken for sound, and its person became `erased`.

**Cause.** The fix of [rescue-3](rescue-3-earlier-backups-unsearched.md) asked only whether the stream was in a migration at the switch.

**Fix.** The stream's search stands only for a backup that began after the last step of its migration.

**Test.** `EarlierBackupsTest.butNotForOneFromTheMiddleOfAMigrationThatEndedBeforeTheSwitch`.

**Cost.** More backups need `backup verify`, including those from before an amendment of a migrated stream. The times come from two nodes' clocks, since an earlier release's note of a backup has nothing else to go by. That was [storm-22](storm-22-backup-dated-by-a-wrong-clock.md).
