# masons-1: a drill and a takeover served an imported table's deleted row

**Found by** the tester of the operator's tools (a model).

**How it showed.** An import had missed a tombstone, so its consumers waited. On a drill, and after a takeover, they reached the end with the deleted row.

**Cause.** Consumers are held back by the holes in the import's comparison, which no backup carried.

**Fix.** A backup carries the holes that are in doubt. A drill withholds by them and raises `import-stopped` (`DrillDoubts`). A takeover also takes them from the old metadata.

**Test.** `SavedImportsTest.aTableThatWasWithheldStaysSoOnADrillAndAfterATakeover`.

**Cost.** An optional field in the manifest. A drill can't settle a doubt, so it withholds a table that was backed up before its first comparison.
A drill, unlike a takeover, knows nothing of holes that were met while the backup ran, or of those in an earlier release's backup.

**Still open.** The backup would have to save the holes again after its events, in a new member, since the later row may be a promoted one. Reading them from the keepers' metadata helps only until the stream is deleted, which the alarm advises. Neither was built. `SuccessionTest.aDrillLearnsOfWhatAnImportMetDuringTheBackup` is expected to fail. It has a stand-in for the import.
