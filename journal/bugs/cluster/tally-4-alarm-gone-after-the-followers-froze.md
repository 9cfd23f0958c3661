# tally-4: `erasure-blocked` still vanished for half a second after the controller had been away

**Found by** the tester of the latest fixes to the core (a model).

**How it showed.** The controller's two followers were frozen for 8 s. Just after they thawed, the list of alarms was empty, though an erasure still waited for a plaintext stream.

**Cause.** The leader had stepped down, so its alarm ran out. The next leader checked at once, but answered lists as soon as every node had reported, and showed its own alarms only from its next report. The fix for [console-8](console-8-alarm-gone-after-election.md) won that race only while a node was dead.

**Fix.** A new leader's lists wait for its first check of erasures, within the 3 s that they may wait for reports. They show its own alarms as they are now.

**Test.** `ErasureTest.theAlarmAboutAPlaintextStreamIsInEveryListOnceTheControllerIsBack`, in `features/migration`.

**Cost.** Just after an election, a list waits for two calls to the ledger, or for 3 s if that is away.
