# rows-5: between a takeover and `keeper adopt`, a restore from images went unnoticed

**Found by** the tester of restores and recoveries (a model).

**How it showed.** The new cluster's log nodes were put back to images. Three acknowledged offsets went to other events, with no alarm, and a user who had been removed erased someone.

**Cause.** Borrowed keepers were no witnesses, so nobody knew that the disks had gone back. The metadata then used its versions again, and passed that of the revocation's note.

**Fix.** Once the ledger names a cluster as its owner, that records the keepers as its witnesses (`InheritedKeepers`). A drill still has none.

The first fix stopped there, and renumbered the restored metadata as a recovery, so that the notes of revocations were applied. But a migration since the images was still forgotten, and a person who had been erased was served in the clear.
So the controller now gives those keepers each change (`Depositor`, `GuestImages`), and goes on from their copy as it would from its own keepers'. The renumbering remains for keepers of an earlier release.

**Tests.** `RestoredTogetherTest.keepersThatWereTakenOverNoticeItBeforeTheyAreAdopted` and `aMigrationAndAnErasureHoldThoughTheKeepersAreNotYetAdopted`.

**Cost.** One row and one call. After a cut of all power, such a cluster waits for half of the keepers, as any other does. Keepers of an earlier release hold no metadata until they are adopted.
