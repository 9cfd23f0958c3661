# shelves-6: erasures didn't wait for kept records if the second migration began before the upgrade

**Found by** the tester of the late fixes (a model), on real processes.

**How it showed.** 0.2.0 sealed a person wrongly and began the migration that mends it, and 0.3.0 finished it. She became `erased`, and a `sealed` consumer's record of her still opened.

**Cause.** The fix of hunch-20 acted when a migration began on 0.3.0, or when a search's find ended. The search looks only at the newest generation, so neither happened.

**Fix.** At the switch to 0.3.0, a sealed generation that is being replaced is marked as suspect, as in shelves-4. It is not searched: the search works by the newest policy and generation, and few clusters are upgraded in a second migration.

**Test.** `AmendmentTest.soItDoesIfTheMigrationBeganBeforeTheUpgrade`.

**Cost.** Such a stream's `sealed` consumers need a `consumer purged`, even if nothing was sealed wrongly. Receipts named them until that command already.
