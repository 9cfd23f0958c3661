# legatees-8: a backup from before a migration revived anonymous events

**Found by** the fixer of takeovers (a model), in the simulator, from a lead.

**How it showed.** A stream was backed up, and migrated to a policy with `expire: 3d`. Five days later the cluster served nulls, and a drill the values. A takeover gave them three more days.

**Cause.** History's time starts at its backfill, and the restored stream had yet to have one.

**Fix.** The ledger notes the day on which a backed-up stream's backfill is verified. A restore masks, backs up and backfills that history by that day's keys (`HistoryDay`).

**Test.** `AnonymousExpiryTest.theirPlaintextInABackupFromBeforeTheMigrationGoesOnTimeToo`.

**Cost.** One note for each such stream. A backfill of several days counts as of its last, and one that 0.4.0 finished as of the switch. The backup's own files keep the plaintext until it is revoked.
