# registry-3: incremental backups lost events that were assigned out of quarantine

**Found by** the reviewer of the registry (a model). registry-4, registry-21 and leads-4 have the same cause.

**How it showed.** After `quarantine assign` and `destroy`, a later backup verified, and restored the living person's event as erased.

**Cause.** A backup shared its forerunner's chunks whenever the stream, generation and epoch matched. But what is saved for an old offset also changes with an assignment, an amendment, a recovery of the partition, and retention around a legal hold.

**Fix.** A partition's leader gives a digest of its policy, its assigned offsets and its count of recoveries. The manifest keeps it, and chunks are shared only under an equal one. A partition that keeps expired events for a hold gives none, since a release changes those with no trace.
A stored count of changes was rejected, because it would repeat after a restore.

**Tests.** `IncrementalTest`.

**Cost.** An optional field in the manifest. The first backup after the upgrade copies everything, which also mends a chain that was wrong. So does every backup of a partition while it keeps expired events.
A backup from before an assignment still has the event under the quarantine key alone, and the manual says to take another before `destroy`.
