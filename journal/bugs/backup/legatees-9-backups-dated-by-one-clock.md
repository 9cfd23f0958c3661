# legatees-9: one wrong clock made an old backup the newest

**Found by** the fixer of takeovers (a model), in the simulator, from a lead.

**How it showed.** A backup was taken through a node that was 30 days ahead. `backup list` then put it after a later one.

**Cause.** Its id and time came from that node's clock.

**Fix.** They come from the cluster's time.

**Test.** `BackupTest.oneWrongClockDoesNotMakeAnOldBackupTheNewest`.

**Cost.** None.
