# kin-2: `hold release --people` left an id held

**Found by** the tester of whole people (a model).

**How it showed.** A hold took a shared device, which the officer then marked `no`. The release said `4 free, 0 still held`, and the device stayed held. The manual then had the folder deleted, which was the only list of those ids.

**Cause.** The release worked its ids out again from the verdicts.

**Fix.** The folder notes what it has had held for each matter, in `holds.json`. Releasing every id in the folder would have needed no note. But a `no` is often someone else's id, which another folder may hold for the same matter.

**Test.** `WholePeopleTest.aReleaseLiftsWhatTheFolderHeldWhateverItsVerdictsAreNow`.
