# rows-8: a restore from images undid `quarantine destroy`, and `stream trim`

**Found by** the tester of the recovery procedures (a model).

**How it showed.** The images were from before a migration. After it the quarantine key was destroyed, and Ben became `erased`. Once they were restored, a broken event about him was served again.

**Cause.** The partition sealed its history again, under the stream's next quarantine key. Nothing said that the destroyed one had covered those events. A trim, too, lived only in the partition's log.

**Fix.** `destroy` first notes the key and the stream's generation. History up to that generation is sealed, audited and backed up under that key, which leaves its values out. That left three ways back.

- Earlier releases noted nothing. A stream's plaintext goes under its first key, so that needs no note, [but for a takeover](hunch-150-history-under-a-later-quarantine-key.md). For later migrations, the controller reads at the switch whether the audit trail has `destroy` before or after them (`EarlierActions`). A repeated `migrate readers` counts as a migration, which errs toward keeping events.
- A drill or a takeover that seals a backup by a later policy now withholds what it quarantines, if any key of the stream has been destroyed, and erasures wait for another `destroy`. Destroying those events unasked could have taken some that were under a living key.
- A trim is saved in the metadata before it is answered (`SavedOffset`). A partition that lacks it serves nobody, and begins no migration, until it has repeated it.

**Failed tries.** The trim's first draft waited for the partition to have the newest policy, which waited for the trim. It also served the events while it repeated a retirement.

**Tests.** `CatchUpTest.whatWentWithTheQuarantineKeyDoesNotComeBackUnderANewOne` and `norDoesWhatALaterMigrationPutUnderAKeyThatAnEarlierReleaseDestroyed`, `SinceTheBackupTest.historyWhoseQuarantineKeyWasDestroyedIsNotBackedUpUnderANewOne` and `norIfTheQuarantineKeyHasBeenDestroyed`, and `RecoveredTrimsTest`.
The second was expected to fail, and had no audit trail and no switch. It now has both, and also checks the other order.

**Cost.** Three tables. `destroy` and a trim each need a commit by the controller.

**What nothing records.** A trim from before the switch is still lost with the log. Images from before the switch may lack the trail's record of a `destroy`, which matters only if they are restored before the switch.
