# gates-3: a long list of held people stops appends for some seconds

**Open. Found by** the tester of [the fix for embers-6](bug-embers-6-large-lists-unseat-the-ledgers-leader.md) (a model), whose page names the case as a cost.

**How it showed.** Seven servers shared four cores, with 100 appends a second. Each row is one run. Nothing was lost, and reads and receipts were right.

| request | beside | new leaders | longest gap in appends |
|---|---|---|---|
| Erase 200,000, none held | A backfill and tests | 0 | 1.3 s |
| Erase 200,000, none held, with the ledger's leader killed after 3 s | Tests | 1 | 1.6 s |
| Erase 200,000, of whom 190,000 are held | Nothing | 1 | 5.0 s |
| Erase 160,000, of whom 150,000 are held; two runs | Nothing | 1 and 1 | 4.6 and 5.5 s |
| Hold 50,000 | Another cluster and tests | 4 | 13.8 s |
| Hold 150,000 | Tests, at first | 1 | 6.5 s |
| Hold 150,000 | Nothing | 0 | 1.8 s |
| Hold 150,000, in parts of 4,000 key ids | Nothing | 0 | 0.2 s |

**Likely cause.** By reading: `Requests.mostGrowthOf` looks up every held person, and `ListErasure.finish` keeps all their requests, each in one step of the keeper's loop. A hold's part of 20,000 key ids is one step too.

**Options.** Kept requests could be staged in slices, as tombstones are. Smaller parts help holds, as the last row shows, but more lists could then be accepted only in part, so that was not kept on one run's evidence.

**Test.** `testing/bugs/gates/gates-3.py`, which is expected to fail.
