# safes-5: a takeover forgot a longer compaction lag

**Found by** the tester of backups, takeovers and recoveries (a model).

**How it showed.** `min.compaction.lag.ms` was raised to 30 days after the backup. Seconds after the takeover, 5 of 100 events were left.

**Cause.** `BackupFact.Retained` notes only time, size and whether a stream is compacted.

**Fix.** A takeover takes each stream's last topic settings from the keepers' copy of the metadata, and the longer of each time of compaction. `stream alter` waits until they have saved a setting. A drill may lengthen those times.

**Test.** `SuccessionTest.theLastSettingsStandButThoseThatKeepLess` and `aDrillMayOnlyLengthenTheTimesOfCompaction`.

**Cost.** Without the keepers, a change of a topic setting takes effect but times out. A stream that was deleted since comes back with the backup's settings.
