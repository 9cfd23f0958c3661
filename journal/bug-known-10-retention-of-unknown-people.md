# known-10: retention deleted events that might be a held person's

**Found by** a search of the journal and the manual (a model), and then shown by a tester (a model).

**How it showed.** A held person's events expired from a stream with no policy, and so did quarantined ones.

**Cause.** Retention kept only what it could attribute.

**Fix.** While anyone is held, it keeps quarantined events as it does held people's, and deletes nothing from a stream with no policy. `retention-held` says so. `stream alter --override-holds` lets them go until the next hold. A first version went on keeping an event after its quarantine key was destroyed.

A policy with no `version` sealed an undeclared field under all of an event's people, so one erasure took it from the others. A new one that could do so is refused, unless it says `version: 1`. Attached policies keep their meaning.

A backup dropped assignments, so after a takeover an export missed the event, and a migration put it back where its owner's erasure missed it. The manifest now has the owners, and a restore loads them.

**Test.** `HoldsTest.retentionWithNoPolicyWaitsForEveryHoldButThoseThatAreOverridden` and `eventsThatNameNobodyOutliveRetentionWhileAnyoneIsHeld`; `aPolicyThatWouldShareFieldsAmongPeopleMustSayItsVersion`; `IncrementalTest.aRestoreKnowsWhoseAnAssignedEventIs`.

**Cost.** Such a stream grows under any hold, and its retention needs the keepers. Manifests have an optional field.

**Backups of earlier releases** have an assigned event under its owners' keys, so an erasure reaches it, but have no list. A restore now opens such a backup's events as it loads them. One that is sealed as a whole under someone whom it does not name is assigned to them (`ChunkInspection`). One that was assigned only to people whom it names looks like a damaged event that 0.1.0 sealed, so it is found by the search, and quarantined again by the migration that follows.
The test is `EarlierBackupsTest.anAssignedEventIsItsOwnersStillAfterATakeoverAndAMigration`. It costs such a restore a decryption of every event.

**The refusal went too far.** It also refused a stream's present policy, which is what the alarm about misplaced values asks for. That is allowed again (`aPresentPolicyThatWouldBeRefusedAsANewOneMigratesItsStreamAgain`). What is left is the least that closes the trap: a new policy, with no `version`, that quarantines and can name several people, and one line mends it.
Reading it as version 2 would change what is clear, and refuse producers later on. A warning would still lose the data.

**Still open.** A policy that is attached already, or says `version: 1`, still shares such a field. No fix can keep that policy's meaning. The event is the same whether the field is the buyer's or the seller's, so it is stored the same. If it outlives the buyer's erasure, `erased` is false in the first case. If it does not, the seller loses it in the second.
Only refusing the event, or withholding the field until an operator assigns it, avoids both. Either breaks producers or readers that follow the manual of 0.1.0, and the first is what `version: 2` does.
