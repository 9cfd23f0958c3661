# crates-8: on a drill, a `sealed` consumer stalled at an erased person's event

**Found by** the tester of the operator's tools (a model).

**How it showed.** A second migration gave a buyer's address and a courier's phone to their owners, and the buyer was erased. On a drill of the earlier backup, a `sealed` consumer got nothing more, and no alarm was raised.

**Cause.** Such an event is sealed afresh as it is served, by the newer policy. The courier had no key in the backup, and a drill makes none.

**Fix.** A drill seals it by the policy that it was stored under, less what is erased. The courier's phone stays clear there, as in the events around it.

**Not taken.** Dropping the values of people with no key would have shown a living person as erased.

**Test.** `SinceTheBackupTest.aSealedReaderOfADrillNeedsNoKeyThatWasMadeSince`.

**Cost.** None.
