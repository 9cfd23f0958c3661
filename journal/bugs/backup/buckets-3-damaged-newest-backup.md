# buckets-3: a damaged newest backup stopped a takeover from a sound one

**Found by** the tester of the operator's tools (a model).

**How it showed.** With the newest manifest truncated, the takeover was refused with or without `--keys-from`.

**Cause.** It took the ledger's newest backup whenever its name was listed.

**Fix.** With `--keys-from`, a takeover or a recovery of key shards takes the newest backup there whose manifest, keys and schemas are whole, and that the ledger has as finished (`KeySource`). A store that doesn't answer is not taken for damage. From a lead of the same report, a takeover also asks again after its fence which backup is newest.

**Test.** `TakeoverTest.aDamagedNewestBackupGivesWayToASoundOneOnTheOperatorsWord` and `theKeysOfABackupThatEndsJustBeforeTheFenceAreKept`.

**Cost.** The keys are read once more.
