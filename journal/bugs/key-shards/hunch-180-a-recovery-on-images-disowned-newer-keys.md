# hunch-180: a recovery that was begun on old images cost the newest disks their keys

**Found by** a tester (a model), from reading, and shown in the simulator by the fixer of keys (a model). The fix of storm-1 caused it, and that of hunch-101 widened it.

**How it showed.** The log nodes were started on old images, and `key-shard recover` loaded a backup's keys. The operator said no at its last question, put the newest disks back, and ran it again.
Keys that those disks had, and the backup lacked, were dropped, and their people's values were marked as lost. It took the keys of the last 2 s or, if the replicas had restarted while they were behind, all that were newer than both the images and their snapshots.

**Cause.** The leader on the images left a note of succession before it loaded rows. Its term was later than the newest disks', so the note said that it had replaced whatever they did not know to be committed.

**Fix.** Loading, cutting and mending rows leave no note, since they give no slot to anyone new. A leader makes a key or a tombstone only if its table is whole, and so lacks no key that was ever handed out and not given up.

**Tests.** `OtherHistoryTest.aRecoveryThatWasBegunOnOldImagesCostsTheNewestDisksNoKey` and `norDoesItIfTheyAreKnownToBeBehindAndHaveRestartedSince`.

**Cost.** None.
