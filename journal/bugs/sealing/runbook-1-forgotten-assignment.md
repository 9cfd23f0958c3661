# runbook-1: a later migration forgot an assignment

**Found by** the tester of the migration runbook (a model), and as history-7 by a tester with a recorded history (a model).

**How it showed.** An event was assigned to two people. A second migration listed its type, with one of them as its person. The other became `erased`, and her number was still served.

**Cause.** `SealPlan` asked for an assignment only if the present policy would quarantine the event. And each caller had to pass the assignments on, which masked reads, holds, import comparisons and checks did not.

**Fix.** Assignments are part of `StreamRules`, and a partition's rules always have them. An assigned event is no finding, and all that is personal in it is under all of its people, also when its holes are found a second time.

**Not taken.** A further argument of `scan`. A caller can pass "none" as easily as it could forget, while the rules already come from the partition.

Events that 0.2.0 had already sealed again without their owners are amend-5.

**Tests.** `AssignedEventsTest`, and `QuarantineTest.anAssignedEventIsNoFindingUnderALaterPolicyThatRefusesItsLike`.

**Cost.** A look-up in a sorted map for each event of history that is planned. What a later policy lists as clear is clear in an assigned event too.
