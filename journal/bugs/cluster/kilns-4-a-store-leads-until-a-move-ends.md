# kilns-4: while a replica is being moved, a store that leads never hands back to its front

**Found by** the tester of the core (a model).

**How it shows.** A store was drained over a slow link, and the partition's front restarted. A minute later a store still led, with no alarm. It handed back when the copy ended.

**Cause.** `MembershipReconciler.tick` returns before it looks for a better leader while the members don't match the placement.

**The bug is still open.** Proposed: look for one during a move too.

**Test.** `testing/bugs/cluster/kilns-4.py` is expected to fail.
