# last-1: after a takeover, the migration that `quarantine assign` asked for was refused

**Found by** the tester of the last fixes (a model), on real processes. The advice came with the fix of [sparks-4](sparks-4-assignment-beside-the-erased.md).

**How it showed.** `assign` said to migrate again, and `migrate run` with the present policy said that there was nothing to migrate.

**Cause.** That policy is taken again only if it was amended, and a restored stream begins with the amended one.

**Fix.** `migrate run --again` and `migrate readers --again` begin a migration under any policy that the stream could take, its present one included. While that migration is under way, they go on with it. Each refusal that asks for such a migration names the flag.

**Not taken.** Carrying "was amended" through backups. It would mend only new backups, and only this reason to seal a stream afresh.

**Tests.** `DestroyedQuarantineTest.noAssignmentTakesTheLivingWithTheErasedAndAMigrationKeepsThem`, which used to change a comment, and `RetirementTest.itsPresentPolicySealsAStreamAfreshOnlyOnRequest`.

**Cost.** One option. A script that repeats it after the migration has ended begins another.
