# history-5: `person export 17.0` found nothing of person 17

**Found by** a tester with a recorded history (a model).

**How it showed.** It exited with 0 and no events, while `erase 17.0` erased them.

**Cause.** Only erasures and holds knew the second reading.

**Fix.** `PersonId.forms` serves every command. An assignment to `17.0` goes to 17, which both names reach.

**Test.** `QuarantineTest.anIdLikeAWholeNumberIsThatPersonInAnAssignmentAndAnExport`.

**Cost.** An optional field in the search's request.
