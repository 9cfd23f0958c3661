# sparks-3: a restored event was in no quarantine list once one of its people was erased

**Found by** the tester of the fixes to restores (a model). It was a regression of the fix of heirs-5, and in no release.

**How it showed.** An amendment gave a quarantined event to two people. One was erased after a backup. After a takeover, `quarantine list`, `show` and `assign` said that the event was not there, and `destroy` took the other's values.

**Cause.** `QuarantinedEvents` took an event with any erased key for gone. That is true of one shared envelope, but a backup makes one for each person, each with the quarantine key as its second.

**Fix.** An event is there while some envelope has the quarantine key and no erased one. To keep such an event, migrate the stream again: `assign` refuses it (sparks-4).

**Test.** `DestroyedQuarantineTest.aTakeoverListsAndShowsItWhileAnyoneInItLives`.

**Cost.** None.
