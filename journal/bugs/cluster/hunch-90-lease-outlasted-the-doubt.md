# hunch-90: a node that was cut off trusted its clock for the last second of its lease

**Found by** the tester of the core (a model), by reading. The simulator then showed it.

**How it showed.** A node was cut off, and for a moment had a lease on keys and also took its clock as confirmed. Had its machine been paused since the cut, it could then have served someone who was erased meanwhile.

**Cause.** `Wakefulness` stopped doubting once no witness had answered for one lease. But witnesses are asked each second, and a lease is renewed every 0.4 s, so the last renewal can come most of a second after the last answer.

**Fix.** The doubt lasts for a lease and that second. [clocks-5](clocks-5-pause-just-after-a-cut.md) is the same gap at the other end of a cut.

**Test.** `PausedMachineTest.aNodeThatIsCutOffIsDoubtedForAsLongAsItHasALease`.

**Cost.** A node that hears nobody refuses even what needs no lease for 6 s, not 5.
