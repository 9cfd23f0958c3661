# ladders-3: a node with a full disk exited at its first start on a new release

**Found by** the tester of upgrades (a model).

**How it showed.** "no space left for disk-id.tmp", on a log node and on a keeper.

**Cause.** The version in `disk-id` was raised through a temporary file.

**Fix.** On a full disk, `IdFiles` overwrites the two files in place, one after the other, a damaged one first. Starting without the new version would let an earlier release open the folder.

**Test.** `WitnessTest.theFirstStartOnANewReleaseNeedsNoRoom`.

**Cost.** None. A file system that copies on write may still need room.
