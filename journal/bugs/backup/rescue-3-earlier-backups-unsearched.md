# rescue-3: a backup that 0.2.0 sealed wrongly held no erasure up

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** 0.2.0 backed a stream up in mid-migration, and left an address in the clear. The stream itself was sealed rightly after the upgrade. The person became `erased`, and a drill served the address. rescue-6 is the same after a takeover. In rescue-15, the upgraded cluster served what its search had found.

**Cause.** Only the live stream was searched. A backup may have history that was sealed on the way out, or events that have since been deleted. A restored stream was not searched either.

**Fix.** A backup now notes whether each stream was known to be sound. If not, it and its drills are listed as copies until it has been searched, which `backup verify` does for a whole destination. The stream's own search stands for its backups if it has been in no migration since they began ([legacy-3](legacy-3-backup-from-mid-migration.md)) and has never deleted or lost an event.
A stream that is restored from such a backup is searched. Any stream that awaits its search, or has a find, is masked by its policy as it is read.

**Not taken.** Counting every earlier backup as plaintext would have had the cluster revoke them all at the next backup, sound or not.

**Test.** `EarlierBackupsTest`, from `valuesThatItsReleaseLeftInTheClearHoldErasuresAfterATakeover` and `oneWithValuesThatTheStreamNoLongerHasHoldsErasuresAndIsMasked` on.

**Cost.** After the upgrade, erasures may wait for `backup verify`, which then has every event of those backups decrypted once. There is a new kind of note in the ledger.
