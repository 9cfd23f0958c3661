# ledger-7: a request that 0.2.0 kept got two notices

**Found by** the tester of the fixes to holds (a model).

**How it showed.** Released after the upgrade, `Ada` was announced, and then a null id.

**Cause.** The fix for registry-5 freed a person's ids in reverse, so the run ended in a case-blind id, which always gets an event.

**Fix.** Such a request now runs for [the whole person](ledger-3-old-kept-request.md), whose ids are in their own order.

**Test.** `ErasureTopicTest.aRequestThatAnEarlierReleaseKeptIsAnnouncedOnce`.

**Cost.** None.
