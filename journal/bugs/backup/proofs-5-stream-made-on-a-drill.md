# proofs-5: a stream that was made on a drill took its namesake's writes

**Found by** the tester of the designs' leads (a model).

**How it showed.** `cdc.customers` was made on a drill with no personal data, and sealed on the real cluster. After the takeover the application wrote to the drill's, and readers got an `erased` person's name.

**Cause.** `StreamCatalog` guarded every change to a drill's streams but their making.

**Fix.** A drill refuses new streams. One that has such a stream from an earlier release refuses the fence, and names a new cluster as the way on.

**Test.** `SuccessionTest.aDrillMakesNoStreamUntilItHasTakenOver` and `aDrillOnWhichAnEarlierReleaseMadeOneGivesWayToANewCluster`.

**Cost.** An application that makes its own topics as it starts gets an error on a drill, unless the backup has them.
