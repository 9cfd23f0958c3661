# trails-6: two emptied keepers let emptied founders begin a second controller

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** In simulation, the controller had moved off the three first nodes. They and two of the four keepers lost their disks, and were started 20 s before the rest. A node with a sound disk then stopped, because it couldn't join. One emptied keeper did no harm.

**Cause.** The fix of lenders-2 took half of the keepers' word that the cluster is new. But half may lose their disks.

**Fix.** It takes more than half. Any one keeper's image still settles it.

**Test.** `RedundancyTest.soTheyDoBesideEmptiedKeepers`.

**Cost.** A new cluster has no controller until most of its keepers run.
