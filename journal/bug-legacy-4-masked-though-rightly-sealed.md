# legacy-4: the upgrade masked a living person whom 0.2.0 had sealed rightly

**Found by** the tester of the fixes for earlier releases' data (a model).

**How it showed.** A Protobuf index may mean either of two messages, so this release calls the event damaged. 0.2.0 had sealed its buyer and seller apart. With the buyer erased, the seller's values were null after the upgrade.

**Cause.** Since [rescue-3](bug-rescue-3-earlier-backups-unsearched.md) such a stream is masked by today's reading, in which a damaged event goes whole with anyone whom it names.

**Fix.** Where the policy itself is no newer, that mask passes over an event that can't be decoded now and was sealed field by field.

**Test.** `EarlierReleaseTest.anEventThatCanNoLongerBeDecodedKeepsItsLivingPeoplesValues`.

**Cost.** None.

**Still open.** The search still asks for a migration, in which the event is a finding. Under `quarantine` that seals it whole, so the seller's values go with the buyer, and reads are masked so from the migration's start. Keeping them needs a way to say which message the index means.
`EarlierReleaseTest.andSoItDoesWhenItIsMigratedAgain` shows it.
