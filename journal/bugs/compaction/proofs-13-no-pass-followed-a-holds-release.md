# proofs-13: no pass followed a hold's release

**Found by** the tester of the designs' leads (a model).

**How it showed.** On an idle table, all ten values of a deleted row were served 75 s after the release, though both lags were 3 s.

**Cause.** Only new events and spent tombstones made a pass due.

**Fix.** A pass that keeps something for holds stores a 31-bit hash of who is held, and any leader begins another once that differs. Going by `mapFrom` alone would rewrite some tables at each election. A pass that kept a record only because it was interrupted brings on another in the same way.

**Test.** `CompactionChangesTest.aReleaseBringsOnAPassEvenUnderTheNextLeader`.

**Cost.** A partition with held versions gets a pass at each change of the holds. What 0.4.0 kept stays until the next pass.
