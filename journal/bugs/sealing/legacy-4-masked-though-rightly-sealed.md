# legacy-4: the upgrade masked a living person whom 0.2.0 had sealed rightly

**Found by** the tester of the fixes for earlier releases' data (a model).

**How it showed.** A Protobuf index may mean either of two messages, so this release calls the event damaged. 0.2.0 had sealed its buyer and seller apart. With the buyer erased, the seller's values were null after the upgrade.

**Cause.** Since [rescue-3](../backup/rescue-3-earlier-backups-unsearched.md) such a stream is masked by today's reading, in which a damaged event goes whole with anyone whom it names.

**Fix.** Where the policy itself is no newer, that mask passes over an event that can't be decoded now and was sealed field by field.

**Test.** `EarlierReleaseTest.anEventThatCanNoLongerBeDecodedKeepsItsLivingPeoplesValues`.

**Migrating it again** under `quarantine` then sealed it whole, so the seller's values still went with the buyer. Nothing could say which message the index means, since a schema never changes.
Now a policy can: `message_indexes: count-maps` or `skip-maps`. An amendment may add it, and the search then finds nothing in what 0.2.0 read rightly. Without it, such an event in history is a finding and is never quarantined, and a migration to the same policy goes on passing over it as it masks.
The tests are `andSoItDoesWhenItIsMigratedAgain`, `itNeedsNoMigrationOnceAnAmendmentSaysWhichMessageWasMeant` and `FramedEventsTest.unlessThePolicySaysHowItsProducersCount`.

**Not taken.** Letting a descriptor replace the text under its id would break what every node's cache of schemas rests on. Trusting 0.2.0's reading would keep the fault of [apps-1](apps-1-nested-message-index.md).

**Cost.** A new word in the policy language, which needs 0.3.0 on every node. A stream whose producers count in both ways can't be said.
