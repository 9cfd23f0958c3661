# shelves-1: deleting a stream with guessed keys stopped every erasure

**Found by** the tester of the late fixes (a model), on real processes.

**How it showed.** Erasures stayed at `key-destroyed`, waiting for a `policy apply` or a migration of a stream that was gone.

**Cause.** The fix of sealing-9 looked for settled copies only among the streams that exist.

**Fix.** The controller goes through the copies instead, and removes that of a deleted stream. Removing it alone would have called people `erased` too soon, since it had stood for the stream's backups and its consumers' archives too. So backups are now listed by themselves (shelves-5), and the stream's `sealed` consumers become `kept` copies (shelves-4).

**Tests.** `BinaryKeysTest.deletingTheStreamLeavesOnlyWhatItsSealedConsumersKept` and `EarlierBackupsTest.backupsOfGuessedKeysHoldErasuresAfterTheirStreamIsDeleted`.

**Cost.** A `consumer purged` for each `sealed` consumer of such a stream.

[hunch-120](hunch-120-node-down-at-a-deletion.md) closed a gap in this fix.
