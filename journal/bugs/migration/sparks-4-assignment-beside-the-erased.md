# sparks-4: an assignment destroyed the values of the person it was made to

**Found by** the tester of the fixes to restores (a model).

**How it showed.** An amendment found two people in a quarantined event, and one was erased. `quarantine assign` to the other, who was under a legal hold, said "Assigned." and destroyed her values.

**Cause.** All of an assigned event goes with any of those given or named. For a wholly quarantined event, `assign` looked for erasures only among the stored keys, which lack whomever an amendment has found since.

**Fix.** It is refused if someone named is erased, even if the id went with them, while anyone named or given lives. So it is if the policy attributes the event and someone given is erased. The refusal points to a second migration, which seals each value under its owner's key.

**Test.** `DestroyedQuarantineTest.noAssignmentTakesTheLivingWithTheErasedAndAMigrationKeepsThem`, with and without a takeover.

**Cost.** Keeping such an event takes a migration of its stream.
