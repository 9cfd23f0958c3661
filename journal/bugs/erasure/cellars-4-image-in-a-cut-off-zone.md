# cellars-4: an image in a cut-off zone holds up no erasure (open)

**Found by** the tester of backups and upgrades (a model).

**How it showed.** After a retirement, a log node and one keeper were cut off together, and the node started on an image from before the migration. That keeper told it that it was old. A person then became `erased` with 48 of her values on it.

**Cause.** The controller asks the witnesses about images, and is content with half of the keepers.

**What we tried.** We had it wait for every keeper. This case then passed, and no erasure finished while a zone was only cut off (`OldImageTest.aZoneThatIsOnlyCutOffDoesNot`), though the manual promises that one does.

**Why no fix keeps both.** The other zones get the same messages in both cases, namely none. So whatever they do in one, they do in the other. Waiting only when a silent node has once had plaintext is the same for every cluster that has migrated a stream.
Nor can the node delete its plaintext on one keeper's word. It can't tell this from the case in which every node was put back, where its files may be the last.

**What holds.** The keeper has saved what it met, so erasures wait from when the controller reaches it again.

**Test.** `OldImageTest.anImageThatReachesOnlyACutOffKeeperHoldsErasuresUp`, which is expected to fail.
