# tools-10: one backup destroyed itself and the one before, and both still verified

**Found by** the tester of the operator's tools (a model).

**How it showed.** With a zone of six keepers down, `backup create` failed after a migration. Both backups were then `complete` and "whole", and neither restored.

**Cause.** `backup/finish` registered the backup, and then waited for the older one's revocation, which needs a change of the root. It timed out, and the command revoked the new backup too.
A secret dies when its destruction is committed, but was noted as revoked only afterwards, and everything went by the notes.

**Fix.** `finish` succeeds once the backup is registered, and the command never revokes a backup that may be. `Catalogue` asks which secrets live, so `list`, `verify`, a restore and the choice of what is needless all see a dead one, those of earlier releases included.
`Revoker` runs on the controller's leader and finishes any revocation that has begun. The note is still written last, since it frees erasures. `verify` fails if no stream is left, and no longer says plainly "whole" if some are gone.

**Tests.** `RevocationTest`.

**Cost.** One more call for each reading of the catalogue, and one reading every 5 s on the controller's leader.
