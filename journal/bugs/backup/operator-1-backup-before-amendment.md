# operator-1: a backup from before an amendment kept an erased person readable

**Found by** the tester of the operator's tools (a model).

**How it showed.** A stream was backed up after `migrate readers`, and then amended to give an undeclared field to a courier. The courier became `erased`, and a drill of the backup, or of any later one that shared its chunks, served the field.

**Cause.** A backup seals history under the policy of that moment. Everything that noticed a newer policy compared generations, which an amendment leaves alone.

**Fix.** The ledger's note of a generation's policy has a revision, which rises with each amendment that gives fields to another person. A backup records the revision. One with a lower revision is treated as one from an older generation: it is listed, its drills stop until they are masked, and it is revoked once the migration has ended and a newer backup is complete. No later backup inherits its chunks' key.
The count is in the ledger, since a restored stream's policy versions begin again. Earlier releases did not count, so their backups of a generation that has had such an amendment all count as older.
Events that the cluster itself had sealed before the amendment are opened and sealed afresh on the way out, since a restored stream has only the newest policy. Other amendments are applied again by a restore.

**Test.** `AmendedBackupsTest`.

**Cost.** An amended policy's text is kept in the ledger. A backup of events from before such an amendment is slower, as in a migration.

A digest of the policy in each backup was considered. It can't tell a harmless amendment from the others without every earlier text.
