# slots-1: an overdue audit waited while slow sealing had every slot

**Found by** `OverdueAuditTest`, once more calls between clocks had changed its seed's schedule.

**How it showed.** A throttled leader had audited nothing 40 s after the ranges were sealed.

**Cause.** An overdue audit may pass the throttle, but not the node's limit on tasks, and slow tasks had reached that.

**Fix.** The first overdue audit has a slot of its own.

**Test.** `OverdueAuditTest`, unchanged.

**Cost.** One more task on such a node.

**A wrong guess** was that the third node had taken the audit. Keeping tasks from it changed nothing.
