# known-10: retention deleted events that might be a held person's

**Found by** a search of the journal and the manual (a model), and then shown by a tester (a model).

**How it showed.** A held person's events expired from a stream with no policy, and so did quarantined ones.

**Cause.** Retention kept only what it could attribute.

**Fix.** While anyone is held, it keeps quarantined events as it does held people's, and deletes nothing from a stream with no policy. `retention-held` says so. `stream alter --override-holds` lets them go until the next hold. A first version went on keeping an event after its quarantine key was destroyed.

A policy with no `version` sealed an undeclared field under all of an event's people, so one erasure took it from the others. A new one that could do so is refused, unless it says `version: 1`. Attached policies keep their meaning.

A backup dropped assignments, so after a takeover an export missed the event, and a migration put it back where its owner's erasure missed it. The manifest now has the owners, and a restore loads them.

**Test.** `HoldsTest.retentionWithNoPolicyWaitsForEveryHoldButThoseThatAreOverridden` and `eventsThatNameNobodyOutliveRetentionWhileAnyoneIsHeld`; `aPolicyThatWouldShareFieldsAmongPeopleMustSayItsVersion`; `IncrementalTest.aRestoreKnowsWhoseAnAssignedEventIs`.

**Cost.** Such a stream grows under any hold, and its retention needs the keepers. Manifests have an optional field.

**Still open.** A policy that is attached already, or says `version: 1`, still shares such a field. Migrating to `version: 2` ends that for new events. Backups from earlier releases have no assignments.
