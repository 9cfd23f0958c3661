# clocks-5: a node that is paused just after a cut never notices

**Found by** the tester of the fixes to clocks and late requests (a model).

**How it showed.** A node was cut off for 7 s, got its lease on rights back, and was at once paused with its clock stopped. On waking it answered a user who had been removed meanwhile.

**Cause.** `Wakefulness` takes a node that has heard no witness for 5 s to have no lease, and trusts the first readings afterwards. But leases are renewed by their own loops, up to a second before it next asks.

**Still open.** No fix was built. The sound one is for each lease to count only if it was asked for after the first reading. Distrusting the first readings for 5 s is simpler, but would stall a node that long after most cuts. Asking more often only narrows the gap.

**Test.** `PausedMachineTest.aPauseIsNoticedThoughTheNodeHadOnlyJustGotItsLeasesBack` is expected to fail.
