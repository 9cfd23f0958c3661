# runbook-13: migrating again with an amended policy did nothing

**Found by** the tester of the migration runbook (a model).

**How it showed.** After `policy apply`, `migrate run` with the same file reported every step done. `quarantine destroy` then destroyed the 500 events that it should have attributed.

**Cause.** `Steps.readers` took the stream's present text for the migration that had ended. The report named that text too.

**Fix.** A policy that differs from the one that the last migration began with starts another, on a stream that was always sealed too. `OrderedPolicy.retiredWith` keeps what the report should name.

**Test.** `SecondMigrationTest.anAmendedPolicyAsksForAnotherMigrationWhichAttributesWhatWasQuarantined`.

**Cost.** A script that runs `migrate run` again, after a migration in which the policy was amended, migrates once more. The row has new optional members.
