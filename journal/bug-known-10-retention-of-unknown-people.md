# known-10: retention deleted events that might be a held person's

**Found by** a search of the journal and the manual (a model), and then shown by a tester (a model).

**How it showed.** A held person's events expired from a stream with no policy, and so did quarantined ones.

**Cause.** Retention kept only what it could attribute.

**Fix.** While anyone is held, it keeps quarantined events as it does held people's, and deletes nothing from a stream with no policy. `retention-held` says so. `stream alter --override-holds` lets them go until the next hold. A first version went on keeping an event after its quarantine key was destroyed.

A policy with no `version` sealed an undeclared field under all of an event's people, so one erasure took it from the others. A new one that could do so is refused, unless it says `version: 1`. Attached policies keep their meaning.

A backup dropped assignments, so after a takeover an export missed the event, and a migration put it back where its owner's erasure missed it. The manifest now has the owners, and a restore loads them.

**Test.** `HoldsTest.retentionWithNoPolicyWaitsForEveryHoldButThoseThatAreOverridden` and `eventsThatNameNobodyOutliveRetentionWhileAnyoneIsHeld`; `aPolicyThatWouldShareFieldsAmongPeopleMustSayItsVersion`; `IncrementalTest.aRestoreKnowsWhoseAnAssignedEventIs`.

**Cost.** Such a stream grows under any hold, and its retention needs the keepers. Manifests have an optional field.

**Backups of earlier releases** have an assigned event under its owners' keys, so an erasure reaches it, but have no list. A restore now opens such a backup's events as it loads them. One that is sealed as a whole under someone whom it does not name is assigned to them (`PageInspection`). One that was assigned only to people whom it names looks like a damaged event that 0.1.0 sealed, so it is found by the search, and quarantined again by the migration that follows.
The test is `EarlierBackupsTest.anAssignedEventIsItsOwnersStillAfterATakeoverAndAMigration`. It costs such a restore a decryption of every event.

**The refusal went too far.** It also refused a stream's present policy, which is what the alarm about misplaced values asks for. That is allowed again (`aPresentPolicyThatWouldBeRefusedAsANewOneMigratesItsStreamAgain`). What is left is the least that closes the trap: a new policy, with no `version`, that quarantines and can name several people, and one line mends it.
Reading it as version 2 would change what is clear, and refuse producers later on. A warning would still lose the data.

**Still open.** A policy that is attached already, or says `version: 1`, still shares such a field. No fix can keep that policy's meaning:

1. Take a sale with an undeclared `iban`. It is the same event whether that is the buyer's or the seller's, so the cluster does the same with both.
2. The policy promises that the event is accepted, and that readers get it whole while both live. So the field is stored under some keys.
3. If it can be opened once the buyer's key is destroyed, that state is false where it was the buyer's. If it can't, the seller loses it where it was theirs.

Holding the erasure at `key-destroyed` doesn't help, since that state is already the false one, and holding it before then breaks the 10 s. Sealing the field under the quarantine key is the first case of step 3, and would stop every erasure in the cluster at each such event.
So only step 2 can give, by refusing the event. That is `version: 2`, to which an amendment can move a stream. Making it so for attached policies would stop producers that follow the manual of 0.1.0, and would not mend one event that is stored.
