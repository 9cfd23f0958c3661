# registry-20: receipts for a half-held request, and none for a second one

**Found by** the reviewer of the key registry (a model).

**How it showed.** `erasure receipts --ref` exited with 0 while one of the people was held. A reference whose people were already asked for had no receipt, ever.

**Cause.** Only requests that added a tombstone were recorded, and only a held person's first.

**Fix.** Every kept request is recorded, and counts as unfinished. `Repeats` records, by reference, the people who had their tombstones already, and they get one receipt. It is issued only when that reference is asked for, which keeps the pages of all receipts bounded.

**Test.** `HeldPeopleTest.everyReferenceGetsAReceiptOnceAllItsPeopleAreErased`.

**Cost.** 64 bytes for each id that is asked for again under a new reference. What earlier releases did not record can be asked for again.
