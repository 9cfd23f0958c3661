# masons-1: a drill and a takeover served an imported table's deleted row

**Found by** the tester of the operator's tools (a model).

**How it showed.** An import had missed a tombstone, so its consumers waited. On a drill, and after a takeover, they reached the end with the deleted row.

**Cause.** Consumers are held back by the holes in the import's comparison, which no backup carried.

**Fix.** A backup carries the holes that are in doubt. A drill withholds by them and raises `import-stopped` (`DrillDoubts`). A takeover also takes them from the old metadata.

**Test.** `SavedImportsTest.aTableThatWasWithheldStaysSoOnADrillAndAfterATakeover`.

**Cost.** An optional field in the manifest. A drill can't settle a doubt, so it withholds a table that was backed up before its first comparison.

## Holes that were met during the backup

The first fix saved the holes only as the backup began. Reading them from the keepers' metadata would help only until the stream is deleted, which the alarm advises.

**Fix.** The manifest has each import a second time, as it was after the events were read, and a drill goes by that. An import notes a hole before it loads past it, so none is missing. If a backup lacks that member, a drill doubts all of an unpromoted table.

**Test.** `SuccessionTest.aDrillLearnsOfWhatAnImportMetDuringTheBackup`, which has a stand-in for the import, and `CompactedBackupTest` and `SavedImportsTest` for older backups.

**Cost.** One more call and member. A drill withholds such a table of an older backup even if it is sound.

## Imports that keep every event

An older backup does not say that a stream which was imported with `--keep-all` is a table. So it went by the holes that it had, and served a deleted row if the import met its hole during the backup, or 0.4.0 took it.

**Fix,** in 0.7.0. A drill doubts every unpromoted import in a backup from before 0.6.0.

**Test.** `CompactedBackupTest.soItDoesOfOneThatKeepsEveryEvent`, which was expected to fail.

**Cost.** Such a drill withholds the imports of plain topics too. A newer backup or a takeover serves them.
