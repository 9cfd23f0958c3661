# amend-8: a restored cluster's filter missed the events of an amended type

**Found by** the tester of the fixes for migrations (a model).

**How it showed.** After an amendment listed a type, its `--types` consumer silently missed that type's earlier events on a restored cluster.

The cause, the fix and the test are those of [amend-1](amend-1-backup-after-amendment.md). Its own test in `AmendedBackupsTest` was not run without the fix. Its script was, and now passes.
