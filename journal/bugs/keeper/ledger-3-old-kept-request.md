# ledger-3: a request that 0.2.0 kept missed the person's newer key

**Found by** the tester of the fixes to holds (a model).

**How it showed.** A held person was named by a JSON string key. After the upgrade their events were sealed under the id without quotes, and the release left those readable.

**Cause.** The old request named one key id, and only that got a tombstone.

**Fix.** A release that frees such a request makes it one for the whole person, as the release names them.

**Test.** `HeldPeopleTest.aRequestThatAnEarlierReleaseKeptReachesTheIdsThatItDidNotKnow`.

**Cost.** None.
