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

## Version 1's shared fields

**How it showed.** Under version 1 with `quarantine`, a sale's undeclared `iban` was sealed under the buyer and the seller together. The buyer's erasure took it, though it was the seller's.

**The wrong guess.** This page used to say that no fix could keep such a policy's meaning:

1. Take a sale with an undeclared `iban`. It is the same event whether that is the buyer's or the seller's, so the cluster does the same with both.
2. The policy promises that the event is accepted, and that readers get it whole while both live. So the field is stored under some keys.
3. If it can be opened once the buyer's key is destroyed, that state is false where it was the buyer's. If it can't, the seller loses it where it was theirs.

A reviewer of the known issues (a model) saw that step 3 leaves out what history's values with no id already do. Under the quarantine key, `key-destroyed` is true of every person's key, and `erased` waits.

**Fix.** From the switch to 0.4.0, what is nobody's in a sound event is sealed under the quarantine key alone, live and in history (`Verdicts`). Producers go on, and no erasure takes it. Three cases needed care:

- An undeclared field beside one person and a value with no id went to that person. It is now nobody's too.
- Everyone erased shares one entry, so a scrub that had taken two ids left an event about "one person", who then took the field. Two erased parts now count as two.
- A backup of a stream that was amended to version 2 seals its events afresh, and would have shared the field again.

The refusal of a policy with no `version` is gone, since nothing is shared any more.

**What is stored** in the old shape counts as misplaced, since the field may be that of someone whose erasure would not reach it. `SecondSearch` has each such stream searched at the switch. A find holds erasures and raises `erasure-held-by-amendment`, and `migrate run --again` mends it.

**Not taken.** An alarm for every such policy would never end for a stream that has no such field. Letting the audit accept the old shape would hide it from the search, which leaves unaudited ranges to the auditor. So a range that is sealed just before the switch and audited after it is a mismatch, which a redo mends.

**Tests.** `HoldsTest.underVersion1AnUndeclaredFieldOutlivesTheErasureOfSomeoneElseInItsEvent`, `SecondSearchTest`, and `SealingTest.whatIsNobodysGoesOnlyWithTheQuarantineKeyAndDeclaredFieldsStayTheirOwners`.

**Cost.** Readers need the `quarantine` grant for such a field, and erasures wait while there is one. The switch costs such a stream one search.

**Since 0.7.0** [an erasure that would take such a value is refused](../migration/caveats-2-a-reassigned-field.md).
