# hunch-154: erasures waited for the misplaced values of a deleted stream until a write-off

**Found by** the fixer of hunch-120 (a model), by reading. A test then showed it.

**How it showed.** The `amended` copy stayed listed after its stream was deleted. The manual asked for a write-off, after which nothing waited for the stream's `sealed` consumers.

**Cause.** Only a search or a migration unlisted it, and a deleted stream has neither.

**Fix.** The controller unlists it, and lists what each `sealed` consumer may have kept, as for guessed keys. The deletion [lists the disks](hunch-120-node-down-at-a-deletion.md), and backups have their own rows.

**Test.** `AmendedBackupsTest.onceTheStreamIsDeletedErasuresWaitOnlyForWhatStillHasItsEvents`.

**Cost.** Those consumers need `consumer purged`.
