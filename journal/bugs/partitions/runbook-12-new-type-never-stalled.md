# runbook-12: a stalled consumer of a newly named type raised no alarm

**Found by** the tester of the migration runbook (a model).

**How it showed.** In a second migration, nothing was counted as waiting for a consumer of the new type `refund`.

**Cause.** `Backlog` reads the stored form, which went by the old types.

**Fix.** [migration-6's fix](migration-6-type-lost-at-cutover.md) gives that read the newest policy's types.

**Test.** `SecondMigrationTest.aStalledConsumerOfANewTypeIsReported`.
