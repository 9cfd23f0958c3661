# known-1: restoring all log nodes served an erased person, and brought removed users back

**Found by** a search of the manual's limits (a model). storage-1, registry-7, operations-1, leads-6 and leads-9 have the same cause.

**How it showed.** The log nodes were put back to images from before a migration, an erasure and a user's removal. The person was served in the clear, to the removed user, with no alarm.

**Cause.** The restored controller went on from its old metadata, and used version numbers again. The keepers had the newer image, but nothing asked for it, and a version alone couldn't tell the two apart.

**Fix.** Each leadership signs the metadata with a random id (`Lineage`), so forks can be recognised. Nodes take nothing from another fork. A leader whose image doesn't cover a node's restarts from the newest one, under a version that every node accepts.
It keeps the restored hosts of groups that have moved since, lists the disks as plaintext copies again, and marks new partitions to skip offsets. A leader with an old or doubtful disk asks the keepers before it answers.
Whatever can't be undone waits until half of the keepers have confirmed the image, which covers a restore while they are away.

Renumbering the restored image was rejected: the keepers would then have taken it, and every later revocation would have counted as applied.
The lineage also names the cluster, so a node refuses a folder of another cluster and can't offer its image.

**Tests.** `RestoredControllerTest`, and `RestoredTogetherTest.aMigrationAndAnErasureSinceTheImagesStillHold`.

**Cost.** One small commit for each leadership that changes anything, and two new calls. Changes made on a restored controller before the keepers return are dropped. After a node's start, its deletions of replicas wait for half of the keepers.
A cluster has this protection from its switch to 0.3.0, and after a takeover from the adoption of its keepers.
