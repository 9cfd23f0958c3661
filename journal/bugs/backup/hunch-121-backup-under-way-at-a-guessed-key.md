# hunch-121: a backup that was under way at a stream's first guessed key passed for sound

**Found by** the fixer of shelves-5 (a model), by reading. Tests then showed it in three ways.

**How it showed.** Once the stream was deleted, the person became `erased`, though the backup had her name under a stranger's key.

**Cause.** A backup was judged as it began, or by its stream's search while it still ran, and could take such an event afterwards. The next backup was rightly unsound, but took over the sound one's key, which outlived its revocation.

**Fix.** A backup that began as sound is refused any chunk that is read once the stream is listed for guessed keys. Under a policy that guesses, the stream's search stands only for backups that are complete. A backup that will await a search gets a key of its own.

**Not taken.** Listing every backup under such a policy until it ends would have stopped erasures during each.

**Tests.** `EarlierBackupsTest.aBackupThatBeganAsSoundTakesNoGuessedKey`, `oneThatIsUnderWayAtTheSearchIsNotSoundByItIfKeysAreGuessed` and `aBackupOfGuessedKeysSharesNoKeyWithASoundOne`.

**Cost.** Under a policy that guesses, each chunk waits for the keepers and the controller, and one backup may have to be run again.
