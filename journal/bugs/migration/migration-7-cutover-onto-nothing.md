# migration-7: a cutover was accepted onto a partition with nothing sealed

**Found by** the reviewer of migration (a model).

**How it showed.** A partition was recovered from a replica that had missed the backfill. The status said `done`, and the consumer got nothing after its cutover.

**Cause.** The status, the cutover and the sealers went by the stage alone.

**Fix.** The partition catches up as in [migration-4](migration-4-retirement-replayed.md). Until then the status is `running`, and cutovers are refused.

**Test.** `CatchUpTest.noCutoverIsTakenUntilItIsVerified`.

A range whose note survives while its file is on no replica is not sealed again by itself. It raises `missing-range`, its plaintext is kept, and `migrate rollback --backfill` starts over.
