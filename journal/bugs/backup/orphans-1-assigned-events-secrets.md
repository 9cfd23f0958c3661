# orphans-1: a takeover left the secrets of the old cluster's assigned events alive

**Found by** the author of the designs for backups (a model), by reading, and then shown in the simulator.

**How it showed.** After a takeover, the ledger still listed the secret under which the old metadata keeps assigned events. The keepers hold that metadata, so a stricter policy would never have reached those events' clear fields there.

**Cause.** `EventKeeper.prune` finds secrets through rows, and the new cluster has none of the old rows.

**Fix.** A takeover destroys the secrets that the old metadata's rows name, before its last edit.

**Test.** `DestroyedQuarantineTest.afterATakeoverTheOldMetadatasCopyOfAnAssignedEventNoLongerOpens`.

**Cost.** Up to 3 s of a takeover. Those of earlier takeovers live on, as do the sealed logins of lost imports and of a schema registry.
