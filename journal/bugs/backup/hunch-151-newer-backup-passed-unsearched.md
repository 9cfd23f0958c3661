# hunch-151: a backup that was newer than a takeover's passed for sound without a search

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** A cluster took over from the older of two backups, appended nothing, and switched to 0.3.0. Ben, who was only in the newer one, became `erased` though nobody had searched it.

**Cause.** A stream's search stands for its backups if it has never lost an event. A takeover's loss was read from the skip in the offsets, which comes only with the next append.

**Fix.** The search also heeds the mark that every release's takeover leaves on the stream.

**Test.** `EarlierBackupsTest.norForOneThatIsNewerThanTheBackupThatWasTakenOver`. It repeats the switch in the simulator, and runs no earlier release.

**Cost.** Such a stream's earlier backups need their own search, as they did after any append.
