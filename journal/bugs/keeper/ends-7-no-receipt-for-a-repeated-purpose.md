# ends-7: a repeated request for a purpose got no receipt

**Found by** the tester of purposes and receipts (a model).

**How it showed.** `erase 1 --purpose marketing --ref CONSENT-1` said `erased`, and then no erasure had that reference.

**Cause.** Repeats were noted only for whole people.

**Fix.** They are noted by reference and purpose, and the receipt is for that purpose alone.

**Test.** `ListsOfPeopleTest.aRepeatForAPurposeGetsAReceiptForThatPurposeAlone`.

**Cost.** A snapshot that has one is at version 5. A request that met the bug must be sent again.
