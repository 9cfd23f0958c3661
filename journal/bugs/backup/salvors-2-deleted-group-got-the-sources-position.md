# salvors-2: a takeover gave a deleted group its old position at the source

**Found by** the tester of the operator's tools (a model).

**How it showed.** A moved group was deleted for a replay, before the backup. After a takeover it began at the source's 60, and not at 0.

**Cause.** Neither the backup nor the takeover carried the sign that a group had been deleted.

**Fix.** The backup carries it, and the takeover adds later ones from the old metadata. The metadata alone would come too late, since a restored import copies positions before the takeover's last edit.

**Tests.** `SavedImportsTest.onlyADeletedGroupStopsFollowingTheSourceAfterATakeover` and the next.

**Cost.** An optional field in the manifest.

**Limits.** A deletion after the backup is lost like a commit: the group goes on from any position that the backup has, or that was copied during the takeover. Earlier releases recorded no deletions, so their backups have none.
