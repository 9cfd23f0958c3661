# watches-1: a paused node served erased people if the other servers had stopped meanwhile

**Found by** the tester of the fixes to clocks and leases (a model).

**How it showed.** A machine with a node and a keeper was paused with its clocks stopped. Three people were erased, and the other servers were stopped. On waking, the node showed those people for 0.7 s.

**Cause.** A witness in another zone had to answer only if one was in touch, and one that had stopped or restarted was not. So the keeper that had been paused too was enough.
That keeper also hid a cut of their zone, which reopened [clocks-5](clocks-5-pause-just-after-a-cut.md) on such a machine.

**Fix.** A round always needs a witness in another zone. A node that has heard none for 6 s has no lease, whatever its own zone says. No zone has half of the keepers, so it could not have had one on keys anyway.

**Tests.** `PausedMachineTest.notEvenIfAllOfTheOthersHaveStoppedMeanwhile`, `orHaveRestarted` and `orItsZoneWasOnlyJustBackFromACut`.

**Cost.** If every server in the other zones stops or restarts at once, a node refuses for up to 6 s.
