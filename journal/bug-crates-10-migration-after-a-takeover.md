# crates-10: after a takeover, a migration brought back a withheld event of an erased person

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** An event was assigned to Ben after the backup, and he was erased. The new cluster withheld it, until a migration's policy found someone else in it.

**Cause.** That of [crates-3](bug-crates-3-assignment-and-amendment.md): the new cluster did not know the event's owner, and a backfill opens what is withheld from readers.

**Fix.** With that fix the takeover repeats the assignment. An earlier release noted none, so after a takeover from its backup, a new migration is refused until the quarantine key is destroyed or written off.

**Tests.** That of crates-3, and `EarlierBackupsTest.whatItMayHaveAssignedSinceIsNotSealedAfreshUntilTheKeyIsDealtWith`.

**Cost.** A table, and one more step before such a migration.

**Not covered, by reading.** With such a backup, a policy that the old cluster had already ordered is applied without the refusal, and may attribute such an event too. So may an amendment, in the backups that follow it.
