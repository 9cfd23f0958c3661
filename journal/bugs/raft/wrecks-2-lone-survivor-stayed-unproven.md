# wrecks-2: a recovery's lone survivor led no more after a restart

**Found by** a tester of recoveries (a model), who saw it once. Its fixer (a model) showed it in the simulator.

**How it showed.** A partition was recovered, and its one voter was killed and started again. It stayed unproven, and had no leader three minutes later. The manual's way on was `node vouch`.

**Cause.** A disk stays in doubt while all the other voters of any of its groups are silent, and the lost nodes were such a set. Each group then counts by itself, once one of its other voters has answered. A lone voter has none, so it never did.

**Fix.** For a lone voter, the witnesses' word is enough (`DiskCounter.isBelievedFor`). It already was if no other group kept the disk in doubt.

**Why that is safe.** A run that most witnesses never heard can have led only with the consent of every learner. So each of them would show an image from before it to be old, and the image passes only if all of them are silent too.

**Test.** `PartitionRecoveryTest.aLoneSurvivorThatIsKilledLeadsAgainWithNoOperator`.

**Cost.** None, while a minority of disks is lost or old.
