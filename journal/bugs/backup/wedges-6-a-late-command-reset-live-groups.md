# wedges-6: a suspended takeover command reset the live cluster's groups

**Found by** the tester who followed the leads on backups (a model).

**How it showed.** One `backup restore --takeover` was suspended, and another finished. When the first woke, it put a group back to the backup's offset and deleted a newer group's position. A lead said that it could put an older policy back too, and it did.

**Cause.** The command used the ordinary routes for offsets and amendments, which don't ask whether the cluster is still being loaded.

**Fix.** It uses `restore/offsets` and `restore/amend`, which are refused unless a restore is loading. After the fence, offsets are refused for any stream that has been loaded.

**Tests.** `InterruptedRestoreTest.aRunThatWakesAfterAnothersTakeoverMovesNoGroup` and `norDoesItPutAnOlderPolicyBack`.

**Cost.** This release's command can't fill a cluster that runs 0.6.0.
