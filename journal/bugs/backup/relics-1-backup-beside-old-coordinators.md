# relics-1: a backup during an upgrade tore a live transaction

**Found by** the tester of backups and upgrades (a model), once, in a rolling upgrade under load.

**How it showed.** A transaction committed during a backup while two log nodes ran 0.4.0. It was acknowledged, and then torn, with `transaction-lost`.

**Cause.** By reading, it is pacts-1 in the old coordinators, which the new command and nodes still asked to pause. The manual also began every upgrade with a backup.

**Fix.** Neither asks for a moment while a node of 0.4.0 has a transaction shard (`EarlierCoordinators`). The command checks for itself, since an old node may answer it. 0.4.0's command can't be stopped on 0.4.0's nodes, so the manual has the transactional producers stopped for the first backup.
We thought of renaming the call, so that no old node would know it. An old node that answered the command would still have used the old name.

**Test.** `EarlierNodesTest.noBackupHasOneOfThemHoldCommitsBack`, which also takes both ways on.

**Cost.** A cluster that has had a transaction can't be backed up between the upgrades of its first and last log nodes.
