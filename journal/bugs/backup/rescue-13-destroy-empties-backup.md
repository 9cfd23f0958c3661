# rescue-13: destroying a quarantine key took living people out of the only backup

**Found by** the tester of backups and recovery (a model).

**How it showed.** A backup had ten events under the quarantine key. An amendment then attributed them, `quarantine list` showed none, and the key was destroyed. The backup verified, and restored those names as `null`.

**Cause.** `quarantine destroy` knew nothing of backups.

**Fix.** A backup notes the policy and the number of assignments that it began under. `destroy` is refused if the stream has sealed backups and none of them matches. Older backups still lose those events, as a newer one has them.

**Test.** `SinceTheBackupTest.theQuarantineKeyStaysUntilSomeBackupHasWhatWasSinceAttributed`.

**Cost.** One note for each sealed stream of each backup. A backup is asked for after any change of policy, and after the upgrade, even if nothing quarantined has changed.
