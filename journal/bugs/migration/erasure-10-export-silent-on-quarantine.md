# erasure-10: `person export` said nothing of quarantined events

**Found by** the tester of erasure, and a tester with a recorded history (history-8), both models.

**How it showed.** An export gave `unattributed: 0` beside quarantined events that were the person's.

**Cause.** `PartitionSearch` counted only the findings that are not quarantined.

**Fix.** It also counts the events under the quarantine key that don't name the person, and the command points to `quarantine list`.

**Test.** `QuarantineTest.anAssignedEventIsReadExportedAndErasedAsItsOwnersThroughRestarts`.
