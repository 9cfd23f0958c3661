# hunch-3: a recovery brought an old password back

**Found by** the tester of the fixes to late requests (a model), by reading. The simulator then showed it.

**How it showed.** A user's secrets were reset, and then 33 more times while the keepers were down. After `cluster recover` the first of those tokens worked again.

**Cause.** The metadata keeps the ids of a user's last 32 revocations. The keepers' note was older than those, so it was taken for one that the recovery had lost, and applied with its secrets.

**Fix.** A user's revocations are numbered too. A note that is older than the kept ids counts as applied.

**Test.** `GrantLeaseTest.aRecoveryBringsNoPasswordBackHoweverManyResetsTheKeepersHaveMissed`.

**Cost.** One number in each note and row.
