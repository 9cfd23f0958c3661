# stress-6: further holds were not counted, and listing them stopped keepers

**Found by** the reviewer of limits and load (a model).

**How it showed.** The same people under 14 holds raised no alarm, and `hold list` ran the ledger's leader out of memory.

**Cause.** The room counted people, and all holds went in one reply.

**Fix.** Each hold counts, with its reference. The keeper sums them a page at a time.

**Test.** `LedgerRoomTest.furtherHoldsOnTheSamePeopleTakeRoom`.

**Cost.** A ledger with many holds may be found fuller after the upgrade.
