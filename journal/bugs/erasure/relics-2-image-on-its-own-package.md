# relics-2: an image that ran its own, older package held up no erasure

**Found by** the tester of backups and upgrades (a model).

**How it showed.** After the switch to 0.5.0, a node was put back to an image from before a migration, with 0.4.0 on it. It exited, and a person became `erased` with 48 of her values on it.

**Cause.** The witnesses turned its report away with its other calls, and so never saw that the disk was old.

**Fix.** They answer that one call, which 0.5.0 has only extended. The disk is then listed until its node starts on the new release.
The tester also missed `release-too-old`. That alarm ends 10 s after a node's last call.

**Test.** `EarlierNodesTest.anImageThatIsStartedOnItsOwnPackageHoldsErasuresUp`.

**Cost.** None.
