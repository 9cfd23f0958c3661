# clocks-5: a node that was paused just after a cut never noticed

**Found by** the tester of the fixes to clocks and late requests (a model).

**How it showed.** A node was cut off for 7 s, got its lease on rights back, and was at once paused with its clock stopped. On waking it answered a user who had been removed meanwhile.

**Cause.** `Wakefulness` took a node that had heard no witness for 6 s to have no lease, and trusted the first readings afterwards. But leases are renewed by their own loops, up to a second before it next asked. The same gap followed each start.

**Fix.** What was assumed is now enforced. The leases on keys, rights and metadata hold only if they were asked for after the first reading, and only until the next such silence (`LeaseGate`).
A node that hears nobody asks three times a second, asks the keepers too, and renews as soon as it is answered.

There are two exceptions, where nobody may be able to tell the time. The controller's only voter needs no reading for rights and metadata, which can't change without it. Nor does a node among those of an earlier release.

**Weighed, and dropped.** Distrusting the first readings for 5 s would stall a node that long after most cuts. Readings from before the cut bound a pause only to a fraction of the cut's length. If `Wakefulness` looked at the leases, it would miss a grant that was still on its way.

**Tests.** `PausedMachineTest.aPauseIsNoticedThoughTheNodeHadOnlyJustGotItsLeaseOnMetadataBack` and `orItsLeaseOnKeys`. The first test of this bug dropped every call for the time and waited for a lease, which now never comes. These drop them for 4 s, and pause the node at the first instant at which it has the lease.

**Cost.** After a start, or a cut of over 6 s, a node's leases come up to half a second and two round trips later.
