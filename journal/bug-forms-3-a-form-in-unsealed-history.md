# forms-3: an erasure that waited for a migration missed the forms in its history

**Found by** a tester of the search for other forms (a model), on real processes.

**How it showed.** Plaintext history had `zed`. `erase Zed` waited for the migration, said `erased` and exited with 0, and `zed`'s name stayed readable. The same command a second later stopped at `zed`.

**Cause.** The search finds only forms that have a key, and ran before the migration had made that one.

**Options.** Refusing while history is unsealed would stop every erasure for the length of a migration. The registry can't search later by itself, since it keeps only hashes.

**Fix.** If history was unsealed at the start, the command and `POST /v1/erase` search again on reaching `erased`, as they already did after a key shard's silence.

**Tests.** `MissedValuesTest.aFormThatGetsItsKeyWhileAnErasureWaitsForAMigrationIsReported`, and `ErasureTest.aFormThatGetsItsKeyWhileARequestWaitsForHistoryIsReported`.

**Cost.** A second search, only for a caller that waits for `erased` while some plaintext copy is outstanding.

**Left.** A caller that stops waiting, or waits with `erasure/wait`, which has no ids, must ask again after the migration.

What is left has an expected failure in `LateFormsTest`.

**Waiting is not enough either.** A whole run of the tests showed that the second search is a race. The scrub lets an erasure reach `erased` from `migrate writers` on, and only the backfill gives the other form its key.
The test of the second search now keeps the erasure waiting for a further stream. `MissedValuesTest.soIsOneThatHasNoKeyYetWhenTheScrubEndsTheErasure` is expected to fail. A whole fix has the scrub, or the backfill, report the other forms of erased ids; it has not been tried.
