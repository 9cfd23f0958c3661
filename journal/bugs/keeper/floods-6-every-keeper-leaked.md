# floods-6: every keeper leaked 7 MB of heap a day

**Found by** the tester of load and size (a model), from heap histograms of idle keepers.

**How it showed.** Each keeper gained 76 futures a minute, which would have filled its heap in about five months.

**Cause.** Each reading of a tally asked `GroupHost.rollback().isDone()`. That gave a copy of a future that never completes on a sound disk, and every copy stayed on its stack.

**Fix.** `rollback()` gives a plain `Optional`, for every caller that polls. The one that waits has `whenRolledBack()`. The host's other copies are each taken once, at a start.

**Test.** `ReplacedDiskTest.askingWhetherADiskIsOldKeepsNoMemory`.

**Cost.** None.
