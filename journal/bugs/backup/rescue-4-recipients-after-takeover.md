# rescue-4: receipts forgot former recipients at a takeover

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** After a takeover, a receipt named neither a removed consumer nor a `sealed` one that had read the stream before its migration.

**Cause.** No backup had the former recipients, and a restore resets each consumer's generation.

**Fix.** The manifest lists the recipients. A restore keeps them as former ones, and a takeover adds those of the newest backup. For an earlier release's backup they are the consumers that a cutover had moved.

**Test.** `EarlierBackupsTest.aTakeoverKnowsWhoWasGivenPersonalData`.

**Cost.** A member of the manifest. A consumer that purged after the backup must be confirmed again.
