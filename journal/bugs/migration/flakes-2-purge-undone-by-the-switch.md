# flakes-2: the switch undid a `consumer purged` that was run during the upgrade

**Found by** the tester of the fixes to receipts (a model), on real processes. The fix of [cinders-1](cinders-1-stream-deleted-before-the-switch.md) caused it.

**How it showed.** A consumer was removed and purged before the switch. Receipts named it again afterwards.

**Cause.** The reading of the audit trail left that command out.

**Fix.** It now drops the name there too.

**Test.** That of [flakes-1](flakes-1-removed-but-never-declared-open.md).

**Cost.** None.
