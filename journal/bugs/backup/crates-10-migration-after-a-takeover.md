# crates-10: after a takeover, a migration brought back a withheld event of an erased person

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** An event was assigned to Ben after the backup, and he was erased. The new cluster withheld it, until a migration's policy found someone else in it.

**Cause.** That of [crates-3](crates-3-assignment-and-amendment.md): the new cluster did not know the event's owner, and a backfill opens what is withheld from readers.

**Fix.** With that fix the takeover repeats the assignment. An earlier release noted none, so after a takeover from its backup, a new migration is refused until the quarantine key is destroyed or written off.

**Tests.** That of crates-3, and `EarlierBackupsTest.whatItMayHaveAssignedSinceIsNotSealedAfreshUntilTheKeyIsDealtWith`.

**Cost.** A table, and one more step before such a migration.

**Two more ways, shown later in the simulator.** An amendment on the new cluster had its backups seal the event as another's. They now [keep it under the quarantine key too](heirs-5-destroyed-events-that-an-amendment-lists.md). And a second takeover, from such a backup, forgot the refusal. The ledger now notes it with each backup. `EarlierBackupsTest.norByAnAmendmentAndAnotherTakeover` shows both.

**The last way, which 0.3.0 left open.** A policy that the old cluster had already ordered was applied without the refusal. That needs a cluster that was lost before its upgrade noted the assignments.

- With a plaintext backup, nothing that survives says that the event was assigned, or to whom. After an amendment, nothing says even that it was quarantined.
- With a sealed one, the event is withheld until the backfill. Refusing that step would leave no sound way on, since `assign` and `destroy` are refused during a migration. Keeping the event under its key, as a backup does, would need the same change in the backfill and its audit. That was not tried.

**Its fix.** The restore stops guessing. It refuses a stream whose backup is from before 0.3.0 and which has had a later policy, until given `--accept-unknown-quarantine`, [as for heirs-5](heirs-5-destroyed-events-that-an-amendment-lists.md). It can't spare streams that never quarantined anything, since the ledger has only each generation's last policy.
The refusal of a new migration stays, though the design would have dropped it: it alone covers a policy that is first ordered after the takeover.

**Test.** `EarlierBackupsTest.norByAPolicyThatTheOldClusterHadOrdered`. While it was expected to fail, it failed in its own set-up, where it expected a null name and the event has no value at all. It now demands the refusal, shows the event coming back once that is accepted, and sees erasures wait for the write-off.
