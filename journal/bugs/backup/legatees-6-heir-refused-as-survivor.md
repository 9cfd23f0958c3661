# legatees-6: `--survivors` refused a cluster that had taken over

**Found by** the fixer of takeovers (a model), on real processes, from a lead.

**How it showed.** An heir made 30 keys and no backup. The next takeover said that it "is not the cluster that made" the backup, so those keys could only be given up.

**Cause.** The command compared the profile with the newest backup's cluster.

**Fix.** It also takes any cluster that the ledger lists as having taken over.

**Test.** `TakeoverTest.anHeirThatMadeNoBackupMayHandItsKeysToTheNext` covers the list and the loading. The command's own check was tried on real processes.

**Cost.** `backup/check` has one more member.
