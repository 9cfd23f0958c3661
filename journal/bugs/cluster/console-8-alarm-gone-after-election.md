# console-8: `erasure-blocked` vanished for some seconds after the controller had been away

**Found by** `ConsoleJobsTest`, in one full run of the tests.

**How it showed.** A dead node's disk held erasures up. A second node was frozen and thawed, and the privacy officer's list of alarms was then empty.

**Cause.** A new leader raised that alarm only once it had listed the nodes that are down, which takes 3 s. Requests for the list waited just as long, and were answered first.
That was only half of it, as the first test showed: if the frozen node was the leader, its alarms ran out while it slept.

**Fix.** A new leader checks at once, and asks those nodes itself. An alarm's time doesn't run while its process is frozen, unless it is about a past event. At first it held for those too, which `WatchTest` caught.

**Test.** `ErasureTest.theAlarmAboutADeadNodesDiskIsThereAsSoonAsTheControllerIsBack`, in `features/migration`. The browser test is unchanged.

**Cost.** One call to each such node after an election.
