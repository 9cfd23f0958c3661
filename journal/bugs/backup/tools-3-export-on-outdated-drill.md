# tools-3: `person export` on an outdated drill showed an erased person's values

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `drill-outdated` was raised, `person export` on the drill gave a field that the newer policy had erased.

**Cause.** Only fetches asked whether the drill was closed.

**Fix.** `PartitionReader` asks `RestoreGuard` before it makes any view of events, so exports, surveys and `quarantine show` are refused too.

**Test.** `DrillTest.aDrillOfARevokedBackupHearsOfALaterPolicy`, which reads as they do.

**Cost.** None.
