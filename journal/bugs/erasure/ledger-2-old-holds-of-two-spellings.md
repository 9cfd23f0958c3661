# ledger-2: releasing `ada` destroyed the key of `Ada`, whom 0.2.0 held under the same reference

**Found by** the tester of the fixes to holds (a model).

**How it showed.** After the upgrade, one release and an erasure destroyed the key that both spellings share.

**Cause.** The fix for registry-5 guessed that an old hold on a case-blind id went with the exact one that was being released.

**Fix.** It stays while any old exact hold of that reference could be another spelling. A lower-case id is known to be no other id's spelling, so lists of those are released as before. Placing a hold again links it.

**Test.** `HeldPeopleTest.twoSpellingsThatAnEarlierReleaseHeldUnderOneReferenceAreBothNeededToFreeHer`.

**Cost.** Where an old reference also holds numbers or ids with capitals, a released id with letters is reported as still held, until [the doubt ends](../keeper/quorum-4-release-left-in-doubt.md). Such a release reads all the holds.
