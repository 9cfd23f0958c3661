# shelves-5: a backup with guessed keys passed for sound

**Found by** the tester of the late fixes (a model), on real processes.

**How it showed.** An event whose plain key looked framed was backed up and then trimmed. `backup verify` found nothing, its person became `erased`, and a drill served her name.

**Cause.** The fix of sealing-9 taught only the stream's own search about guessed keys.

**Fix.** The search of a backup counts them as a find, unless the stream's policy has since said that they are framed. While the stream has such keys and its policy is silent, its own search vouches for no backup, and new backups don't count as sound either. Those become sound by themselves once the policy says `as: schema`.

**First try.** They needed a `backup verify` even then, which the case of shelves-2 showed.

**Tests.** `EarlierBackupsTest.oneWithGuessedKeysIsSoundOnlyOnceThePolicySaysThatTheyAreFramed`, `aBackupOfThisReleaseNeedsNoSearchOnceThePolicySaysThatTheKeysAreFramed` and `backupsOfGuessedKeysHoldErasuresAfterTheirStreamIsDeleted`.

**Cost.** Until the policy says `as: schema`, each backup of the stream is a full one. If the stream is gone, nobody can say so, and the backup must be revoked or written off.

[hunch-121](hunch-121-backup-under-way-at-a-guessed-key.md) closed a gap in this fix.
