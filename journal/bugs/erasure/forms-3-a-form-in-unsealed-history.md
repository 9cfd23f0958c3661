# forms-3: an erasure that waited for a migration missed the forms in its history

**Found by** a tester of the search for other forms (a model), on real processes.

**How it showed.** Plaintext history had `zed`. `erase Zed` waited for the migration, said `erased` and exited with 0, and `zed`'s name stayed readable. The same command a second later stopped at `zed`.

**Cause.** The search finds only forms that have a key, and ran before the migration had made that one.

**Options.** Refusing while history is unsealed would stop every erasure for the length of a migration. The registry can't search later by itself, since it keeps only hashes.

**Fix.** If history was unsealed at the start, the command and `POST /v1/erase` search again on reaching `erased`, as they already did after a key shard's silence.

**Tests.** `MissedValuesTest.aFormThatGetsItsKeyWhileAnErasureWaitsForAMigrationIsReported`, and `ErasureTest.aFormThatGetsItsKeyWhileARequestWaitsForHistoryIsReported`.

**Cost.** A second search, only for a caller that waits for `erased` while some plaintext copy is outstanding.

**Waiting was not enough.** A whole run of the tests showed that the second search was a race. The scrub lets an erasure reach `erased` from `migrate writers` on, and only the backfill gave the other form its key.

| option | verdict |
|---|---|
| `erased` waits for the backfill | A paused or blocked backfill would hold up every erasure, which the scrub exists to prevent. |
| The command searches the plaintext itself | Every request would read all history, which the scrub has just done. |
| The scrub reports the other forms of erased ids | It would guess up to 4,096 forms of each person whom it meets. |
| The scrub makes the keys of those whom it meets | Chosen. The backfill would make the same keys, and the search is unchanged. |

So `Enrolment` makes them, in a scrub's first reading of each file, unless the backfill has ended. Each replica looks its people up once, and that scrub now needs the key shards, as `key-destroyed` did already. It was not timed. A migration whose backfill goes first pays nothing.
`MissedValuesTest.soIsOneThatHasNoKeyYetWhenTheScrubEndsTheErasure` failed before it.

**The limit.** `erasure/wait` names a position, and the registry has only the hash of the id, from which no other form can be derived. To search for that caller, the cluster would have to keep the id, or thousands of hashes of it, for as long as any stream is unmigrated.
It would then have to hold up every later erasure until someone said whether `ada` is `Ada`. We refused both. Instead, an answer that stops short has `history_unsealed`, and the command says the same, so no caller is told that a search was complete when it wasn't.
`LateFormsTest` expected `erasure/wait` to report the form. It now demands the flag, and that the repeated request is refused.

`ErasureTest.aFileThatNamesNobodyErasedIsNotEvenRead` then failed. It took a repair as a sign that the scrub had read a damaged file, but the patrol had, a moment sooner than before. It now damages every copy, and still fails if the filter is ignored.

**A wait said nothing.** The tester of purposes and receipts (a model) showed that a caller who polls `erasure/wait` got a bare `erased`. That answer now has `history_unsealed` too, from the flag that the run stores, at the cost of one more call to the ledger. `LateFormsTest` demands it.
