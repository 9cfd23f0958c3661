# storage-1: after a restore, the keepers kept the lost metadata

**Found by** the reviewer of storage (a model).

**How it showed.** After a restore from images the keepers heard of no change, as their version was higher. A later `cluster recover` took their image, and deleted a stream that had been made since.

**Cause, fix and cost** are those of [known-1](known-1-restored-controller.md).

**Test.** `RestoredControllerTest.theControllerGoesOnFromWhatTheKeepersHaveSeenEveryTime`.
