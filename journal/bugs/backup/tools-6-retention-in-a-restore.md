# tools-6: a takeover from a plaintext backup deleted a held person's events

**Found by** the tester of the operator's tools (a model).

**How it showed.** Her ten events expired while the backup was loading, before the stream had the policy that names her.

**Cause.** Retention ran in restored clusters.

**Fix.** It waits while the cluster is marked as restored: for ever in a drill, and in a takeover until its last step.

**Test.** `UpkeepTest.nothingExpiresWhileTheClusterIsRestoredFromABackup`.

**Cost.** A drill serves events that are past their retention.
