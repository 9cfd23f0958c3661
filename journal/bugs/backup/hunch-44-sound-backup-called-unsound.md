# hunch-44: the search called a sound backup unsound

**Found by** the tester of what earlier releases stored (a model), by reading. A test then showed it.

**How it showed.** A damaged event was rightly kept under its person's key, and the policy was then amended to refuse its like. `backup verify` said to revoke the backup.

**Cause.** The search of a backup knew only the newest policy.

**Fix.** It also goes by the policy that the generation began with, as the manifest or the cluster has it. A restore does not search again what the ledger calls sound.

If only a version between those two quarantined, or a migrated stream is gone, nothing records it. The search then errs towards a find, which holds erasures up.

**Test.** `EarlierBackupsTest.whatAnEarlierVersionOfThePolicyRightlyKeptIsNoFind`.

**Cost.** None.
