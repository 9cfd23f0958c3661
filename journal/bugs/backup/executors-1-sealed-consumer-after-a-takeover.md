# executors-1: after a takeover, a `sealed` consumer still got values in the clear

**Found by** the tester of the fixes to takeovers and backups (a model). Its fixer (a model) found the last two forms in the simulator.

**How it showed.** The consumer got the fields that a second migration had sealed since the backup, and all of a stream that had been migrated and then deleted.
It also did if it was declared only after the backup of the deleted stream, and on any drill of a backup from before the migration.

**Cause.** legatees-2's fix asked whether the restored stream was plaintext, and not whether it was older than the consumer's cutover. It went by the old cluster's last rows of consumers, which a deletion removes and a drill never reads.

**Fix.**
- A takeover compares the consumer's generation with the backup's, both as the ledger numbers them. A `sealed` one that was further on waits for its new cutover.
- A deletion keeps the declarations of the stream's `sealed` consumers. If the ledger has a migration since the backup, all count as having moved. That covers the backup's declarations of a stream that 0.4.0 deleted too.
- A drill serves no `sealed` consumer of such a stream. The owner may move one at any moment, so the drill doesn't ask whether it has.
- A `sealed` consumer's cutover returns only once the keepers have saved it, or a takeover could miss it.

**Not taken.** `once-sealed` already outlives a deletion, but also lists consumers that were declared `open` later. They would have been given the stored form.

**Test.** `SealedConsumersTest`. Seed 11 of the `recovery` scenario then failed: it held the migration after a takeover, and demanded that the `sealed` consumer caught up, which is this bug. It now lets that one wait, only while the migration is held and only if the old cluster had moved it past the backup. It must still get everything in the end.

**Cost.** More consumers wait for a backfill, and on such a drill they wait for good. A deleted stream leaves a row for each `sealed` consumer. Such a cutover asks the keepers once more.
