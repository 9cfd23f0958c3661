# runbook-2: an amendment made a clear key personal

**Found by** the tester of the migration runbook (a model).

**How it showed.** `no_value: {people: [{id: key}]}` was added after the backfill. The keys stayed in the clear in the new stream, after `erased`.

**Cause.** The rules for records with no value, and for unknown types, were not compared unless the earlier policy listed them.

**Fix.** `Amendment.effect` compares both with the amended and the added entities. The rest is [migration-1's fix](migration-1-amendment-changed-owner.md).

**Test.** `AmendmentTest.theKeysOfRecordsWithNoValueAreSealedOnceTheyArePersonal`, and `AmendingNewRulesTest.amendmentSaysWhatItMeansForSealedEvents`.
