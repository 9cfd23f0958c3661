# rows-8: a restore from images undid `quarantine destroy`

**Found by** the tester of the recovery procedures (a model).

**How it showed.** The images were from before a migration. After it the quarantine key was destroyed, and Ben became `erased`. Once they were restored, a broken event about him was served again.

**Cause.** The partition sealed its history again, under the stream's next quarantine key. Nothing said that the destroyed one had covered those events.

**Fix.** `destroy` first notes the key and the stream's generation. History up to that generation is sealed and audited under that key, which leaves its values out. Later events get the new key.
That first fix left two ways back. A backup that was taken before the partition had caught up sealed the history under the new key, and now uses the destroyed one too. A key that was destroyed before the switch to 0.3.0 has no note, but a stream's plaintext always goes under its first key. So once the plaintext is retired, that key needs none.

**Test.** `CatchUpTest.whatWentWithTheQuarantineKeyDoesNotComeBackUnderANewOne`, and `SinceTheBackupTest.historyWhoseQuarantineKeyWasDestroyedIsNotBackedUpUnderANewOne`.

**Cost.** A table. `destroy` needs a commit by the controller.

**Still open.** If a later migration put the events under a key that was destroyed before the switch, a restore of images from before that migration still brings them back. Nothing records whether that key went before or after the migration, and guessing "after" would destroy events that are under a living key. No code was tried. `CatchUpTest.norDoesWhatALaterMigrationPutUnderAKeyThatAnEarlierReleaseDestroyed` is expected to fail.

By reading, a takeover from a plaintext backup brings them back too, but erasures wait for such a backup until it is revoked. A `stream trim` since the images is lost with the rest of the partition's log, as the manual now says.
