# shelves-2: after a takeover, nothing but a write-off ended the wait for guessed keys or kept records

**Found by** the tester of the late fixes (a model), on real processes.

**How it showed.** `policy apply` with `as: schema`, and `consumer purged`, both succeeded, and erasures still waited for `old-guessed-keys-…` and `old-kept-…`.

**Cause.** A takeover renames the copies that it inherits, but for a list of kinds that the new cluster can settle itself. The two new kinds were not on it.

**Fix.** They are now. The test also met `old-unsearched-…`, from a backup that was taken before the upgrade's search had ended. That copy is no longer inherited: the restore searches the stream again, and the old disks have their own copy.

**Tests.** `EarlierBackupsTest.afterATakeoverThePolicyCanStillSayWhatGuessedKeysAre` and `afterATakeoverAConsumerCanStillPurgeWhatItKept`.

**Cost.** None.
