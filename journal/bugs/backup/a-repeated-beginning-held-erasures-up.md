# A backup's repeated beginning held erasures up for good

**Found by** `system` seed 967002739.

**How it showed.** After a second migration had retired, and a newer backup was made, erasures stayed at `key-destroyed`. The alarm blamed an earlier backup, of which `backup list` said that it had no plaintext. Revoking it by hand is what the alarm advised.

**Cause.** The backup's first request was recorded, but its answer was lost to a power cut. `migrate readers` came next, so the backup was listed as a plaintext copy. The repeated request then replaced the record with one of the new generation. Nothing revokes such a backup, and only a revocation takes a copy off the list.

**Fix.** A repeat that would record other streams or generations is refused as overtaken. The command already answers that by revoking the backup and beginning another.

**Not taken.** Unlisting a backup that is no longer plaintext by its record. A late repeat could then free erasures from a backup that was read under the first request.

**Tests.** `BackupTest.aBeginningThatIsRepeatedAfterAMigrationsStartHoldsNoErasureUp` and the seed both failed without the fix.

## owned-18: two requests at once

That check read the ledger and then wrote it, so two requests that were both under way could pass it.

**Fix,** in 0.7.0. Each request first notes a digest of what it would record, and then reads the backup's digests. It goes on only if there is one (`Beginnings`). A conditional write in the ledger would do the same, but needs a new command that every keeper knows.

**Test.** `BackupTest.ofTwoBeginningsThatAreUnderWayTogetherAndDifferOneAtMostIsRecorded`.

**Cost.** Two calls and about 60 bytes in the ledger for each backup.
