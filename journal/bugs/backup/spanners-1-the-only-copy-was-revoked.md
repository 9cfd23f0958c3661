# spanners-1 and wedges-2: the cluster revoked a backup that had the only copy of some events

**Found by** the tester of the operator's tools, and the tester who followed its leads (both models).

**How it showed.** A plaintext backup was revoked within seconds, unasked, although the newer backup that took its place lacked its events. That happened after a second takeover of a stream that the first had left empty (spanners-1), and after a takeover from an older backup (wedges-2). A lead said that `partition recover` would do the same, and it did.

**Cause.** `Revoker` asked only whether some backup had a later generation of the stream. Its one exception was a row that the next takeover did not inherit.

**Fix.** The ledger must show that the newer backup descends from the older with no loss on the way (`Descent`). A backup records its streams' counts of recoveries, and a takeover records the backup that it restored. A backup that a recovery overtakes begins again. See [the design](../../what-a-backup-is-judged-by.md).

**What 0.6.0 stored.** Its takeovers and backups recorded neither, so nothing is revoked across the first or for the sake of the second. What it revoked can't be brought back.

**Test.** `OnlyCopiesTest`.

**Cost.** After any recovery of the stream or of the key shards, even one that lost nothing, the operator must revoke earlier plaintext backups. `copy list` gives the command, and erasures wait until then.
