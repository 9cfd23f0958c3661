# folds-4: an anonymous tombstone expired before its value

**Found by** the tester of compaction (a model).

**How it showed.** With sealed keys, a logged-out cart was kept for 30 days and its tombstone for one. Three days later, with no pass, the cart was served again.

**Cause.** Passes and readers rely on all records of a key losing it together. An anonymous record is under the key of the day on which it was sealed, so even equal settings don't give that.

**Fix.** The rule for keys refuses `anonymous` with sealed keys. A table that has both can still be altered, restored and migrated, and raises `table-anonymous` until it is.

**Test.** `KeyRuleTest`.

**Cost.** Such a table takes no amendment before that migration. A row that has come back can't be told from a live one, and goes when its own day expires.

**Expected to fail.** `AnonymousRowsTest` sees the alarm on an existing table, and the row come back. It also caught a fault of the first fix: each pass checked the whole rule, so none ran on such a table. A pass now leaves the new clause out.
