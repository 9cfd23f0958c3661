# heirs-5: a restore brings back destroyed events if an amendment lists their type

**Found by** the tester of the fixes to restores and quarantine (a model), on real processes.

**How it showed.** An event of an unknown type was quarantined, and its key destroyed. An amendment listed the type. The cluster served null, and a drill served the event.

**Cause.** A backup had the event without the quarantine key. A sealed one from after the amendment had it under the keys that the amended policy gives it, as in [heirs-4](heirs-4-backup-after-an-amendment.md). With a plaintext one, [rows-8's fix](../migration/rows-8-destroyed-quarantine-came-back.md) withholds only what the newest policy quarantines.

**Fix.** A backup seals such an event as the amendment says, and makes the quarantine key every envelope's second key. So each value goes with its owner alone, and all go with that key. And `destroy` is refused while a backup from before the stream's last migration can be restored. Erasures waited for that backup anyway.

**Not taken.** Noting the policy at `destroy`, and having a restore quarantine by it as well. That would also take the events that were appended after the amendment, which are living people's. Sharing the whole event among its people and the key would let one's erasure take another's values, so that is done only for an event in which someone has a former id, whose envelopes have a second key already.

**Tests.** `DestroyedQuarantineTest`. It replaces the test that was expected to fail, which destroyed the key without `destroy`'s checks.

**Cost.** A backup reads an amended stream's older events twice, once without opening them. In a restored cluster those events need the `quarantine` grant, as they did in the original. After a migration, `destroy` needs a new backup first, or the old ones revoked.

## The two cases that 0.3.0 left open

- An earlier release destroyed the key, and a backup from before the migration is still unrevoked. Nothing recorded which policy had quarantined the events. Erasures wait for that backup, and the next one revokes it.
- A backup is taken during a migration, after a cutover and then an amendment. It seals the history by the amendment, while the cluster's stays quarantined. Giving those events the quarantine key too would lose living people's values from that backup, and from those that share its chunks, if a rollback then had the history sealed again.

In each case the event then belongs to the people whom the policy finds in it. An event of which only the values with no id were quarantined is left as it was, since an amendment that gives them an id is refused on a sealed stream.

**Fix of the second.** `destroy` is now [refused while the policy attributes an event under the key](../migration/last-3-override-took-an-amended-event.md), so no new case arises.

**Fix of the first, and of what 0.3.0 has already destroyed.** The backup and the ledger are the same whether such an event was destroyed or not, so no restore can work it out. It now refuses the stream before anything changes, as a drill too, if a key of the stream has been destroyed and the backup is from before or during its last migration (`UnknownQuarantine`). `--accept-unknown-quarantine` restores it, since the backup may be the only one, and lists a copy.

A reviewer's design (a model's) applied that rule to every backup. It would have refused the commonest sound case for ever: a backup during a migration, then the retirement and `destroy`. So a backup now notes whether every node had 0.4.0, whose `destroy` leaves no such backup restorable, and only the others are refused. Noting it at `destroy` instead needed a new kind of note, which a running drill of 0.3.0 can't read.

**Tests.** `DestroyedQuarantineTest`: `aBackupThatAnEarlierReleaseDidNotWaitForIsRestoredOnlyOnTheOperatorsWord` and `anEventThatWasAttributedAfterACutoverStaysInTheClusterAsInItsBackup` replace the two that were expected to fail. `thisReleasesBackupOfAMigrationNeedsNoSuchWord` has the sound case.

**Cost.** Some sound backups of earlier releases need the flag and a write-off, such as one taken after the only destruction and before a later migration.
