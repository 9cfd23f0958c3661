# known-3: losing exactly half of the keepers could lock the master key

**Found by** a search of the journal and the manual's limits (a model), and then shown on real processes.

**How it showed.** People are erased steadily, one keeper's disk is slower than the rest, and two others lose their disks. The survivors share no root, so nothing sealed opens again.

**Cause.** A root was committed once three keepers of four held it, and the old shares were destroyed at once. The slow keeper skipped generations.

**Fix.** `Keepers.haveStored` waits for every keeper that answers, or has not yet had the time to. One that is 2 s behind the others is passed over, once, until it has stored the latest root.
A keeper that answers for 3 s without the committed root raises `keeper-behind`.

**Test.** `HalfLostTest.theLivingOutliveHalfOfTheKeepers` failed at 30 ms. `aKeeperThatCannotStoreRootsIsWaitedForOnceAndRaisesAnAlarm` covers the limit.

**Cost.** An erasure reaches `key-destroyed` at the pace of the slowest keeper, not the third fastest. A keeper that freezes delays one root change by up to 2 s.
With one keeper down and two more lost, the loss remains, and can't be avoided: the manual says so beside P2.
