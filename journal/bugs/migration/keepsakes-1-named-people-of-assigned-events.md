# keepsakes-1: a migration destroyed damaged events that name someone who had withdrawn a purpose

**Found by** the tester of the fixes to purposes (a model).

**How it showed.** Two damaged events named her, and one was assigned to someone else. A migration that added the purpose made both null.

**Cause.** The check looked only at an assigned event's given owners.

**Fix.** It looks at everyone whose key the event is under.

**Test.** `AssignedPurposesTest.alsoIfTheEventOnlyNamesThePersonAndAnAmendmentBringsThePurpose`.

**Cost.** The check reads every assigned event.

**Still open.** A damaged event that is not assigned is still destroyed. Nothing lists such events, so a refusal needs a search of the whole stream before the readers step. That was not attempted.

**Expected to fail.** `AssignedPurposesTest.aDamagedEventThatIsNotAssignedOutlivesSuchAMigrationOrItsRefusal`.
