# heirs-1: a running drill served an erased person's event that was assigned after the restore

**Found by** the tester of the fixes to backups (a model).

**How it showed.** An amendment listed a quarantined event's type, and a drill of a plaintext backup was restored. The event was then assigned to Ben, who was erased. The drill went on serving it.

**Cause.** The fix of [crates-3](crates-3-assignment-and-amendment.md) loaded assignments only while the restore ran.

**Fix.** A drill counts the notes that each masked partition was given, and is outdated while the ledger has more. A takeover checks the same after its fence.

**Test.** `SinceTheBackupTest.aRunningDrillStopsAtAnAssignmentThatItsPolicyWouldNotWithhold`.

**Cost.** Such a drill stops at each assignment until the restore is run again. Each of its nodes reads those notes twice a second.
