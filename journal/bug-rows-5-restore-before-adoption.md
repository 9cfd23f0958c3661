# rows-5: between a takeover and `keeper adopt`, a restore from images went unnoticed

**Found by** the tester of restores and recoveries (a model).

**How it showed.** The new cluster's log nodes were put back to images. Three acknowledged offsets went to other events, with no alarm, and a user who had been removed erased someone.

**Cause.** Borrowed keepers were no witnesses, so nobody knew that the disks had gone back. The metadata then used its versions again, and passed that of the revocation's note.

**Fix.** Once the ledger names a cluster as its owner, that records the keepers as its witnesses (`InheritedKeepers`). A drill still has none.
They hold no metadata to go on from. So a controller whose disk they show to be old renumbers its own image as a recovery, past the number of old disks that they have met, and the notes of revocations are then applied.

**Test.** `RestoredTogetherTest.keepersThatWereTakenOverNoticeItBeforeTheyAreAdopted`.

**Cost.** One row. After a cut of all power, such a cluster waits for half of the keepers, as any other does. Until the adoption, a restore still loses the other changes to the metadata since the images.
