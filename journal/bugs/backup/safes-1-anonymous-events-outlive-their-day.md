# safes-1 and seals-4: a backup kept anonymous events past their expiry

**Found by** the testers of backups and of sealing (both models).

**How it showed.** Clicks that expire after 30 days were stored, the policy gained an unrelated type, and a backup was taken on day 29. On day 55 the cluster served nulls, and a drill served every address. So it was with backfilled history in a backup from before retirement.

**Cause.** A backup seals such events afresh, and gave them the key of its own day.

**Fix.** `NobodysKeys` reads each event's day from the newest generation, backfilled ranges included, and the backup seals under that. Only history that isn't backfilled gets today's key. A carried key isn't declared again, since the ledger refuses past days.

**Test.** `AnonymousExpiryTest.aBackupThatSealsThemAfreshKeepsTheirDay`.

**Cost.** Backfilled history of a stream with anonymous events is read twice. The first backup of such a stream shares no chunk with 0.4.0's. Those should be revoked, or their wrong events expire within one more lifetime.
