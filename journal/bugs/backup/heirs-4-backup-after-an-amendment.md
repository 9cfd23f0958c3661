# heirs-4: a backup from after an amendment served an erased person's assigned event

**Found by** the tester of the fixes to restores and quarantine (a model), on real processes.

**How it showed.** An amendment listed a quarantined event's type, with an agent's id. After a backup, the event was assigned to Ben, who was erased. A drill and a takeover served his address, even after `quarantine destroy`.

**Cause.** The backup had sealed the event afresh by the amended policy, under the agent's key alone. Nothing withheld it, and no erasure waited for that backup.

**Fix.** In a stream with such an amendment, each assignment raises the policy's revision in the ledger. Earlier backups then count as plaintext copies, and a restore masks and migrates them with the noted owners, as it does after any later policy.

**Not taken.** Backing the event up as it is stored: a restore believes stored types and owners, so filtered consumers would miss it and the agent's erasure would not mask it.

**Test.** `SinceTheBackupTest.anAssignmentOutdatesABackupThatAnAmendmentHadSealTheEventAsAnothers`.

**Cost.** After an assignment in such a stream, the next backup is a full one, and erasures wait until the earlier ones are revoked.

An event that was destroyed instead is [heirs-5](heirs-5-destroyed-events-that-an-amendment-lists.md).
