# aims-2: a second migration could still lose what it was moving to a kept purpose

**Found by** the tester of purposes and anonymous events (a model). The author of purposes had named the first two cases.

**How it showed.** Until the backfill reaches them, such values are under their old key. An erasure of that key was accepted if:

- the stream had the purpose already, and only more fields were moving to it;
- it ran at a hold's release;
- the values were moving from another purpose, and `--purpose` erased that one;
- an amendment brought the purpose after the migration had begun.

**Cause.** The refusal compared the names of the two policies' purposes, once, and only `erase` with no `--purpose` asked.

**Fix.** `PurposeMoves` compares the policies place by place, whenever a migration is given one. Every erasure and every release asks `UnmigratedPurposes`.
Refusing during any second migration of a stream with a kept purpose is simpler, but delays erasures for nothing. A release is refused even if another hold would remain.
A request that passes the check just as the migration begins is treated as having come before it.

**Tests.** The four in `RestoredPurposesTest` whose names start with `nor`, and `PurposesTest.aPurposeGainsWhatWasUnderAnotherKey`.

**Cost.** Two calls to the ledger for each such request, only while such a migration runs.
