# hauliers-2: in a grown cluster, a replica that came from a snapshot stopped its node on one damaged file

**Found by** the tester of the fixes to replication and placement (a model).

**How it showed.** It said "It has no other replica", beside two sound ones.

**Cause.** legatees-13's fix learnt of peers only from membership entries, which such a replica never sees.

**Fix.** It learns of them from a snapshot too.

**Test.** `GrownGroupTest`.

**Cost.** None.
