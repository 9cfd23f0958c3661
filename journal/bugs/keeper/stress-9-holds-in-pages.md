# stress-9: half a million holds stopped retention

**Found by** the reviewer of limits and load (a model).

**How it showed.** With 600,000 holds nothing expired, `hold list` and `stream delete` failed, and there was no alarm.

**Cause.** Every look at the holds fetched them all in one reply, within 2 s.

**Fix.** `LegalHolds` reads pages when the holds' edition has changed, and otherwise only confirms it. The edition is the leader's term and a count that is not replicated, since an older snapshot has no place for one. A node's services share one copy. `retention-overdue` is raised after a minute of failures.

**Test.** `HeldPeopleTest.holdsOfManyPagesAreReadWholeAndOnlyWhenTheyHaveChanged`.

**Cost.** With over 20,000 holds that change faster than they can be read, retention waits, and says so.
