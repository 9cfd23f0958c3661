# beadles-4: imports aren't compared afresh if a node on 0.4.0 recovers the keys

**Found by** the tester of the fixes to recoveries (a model).

**How it shows.** During an upgrade, `key-shard recover` went to the one node that ran 0.4.0. An import that had lost all 50 values was then promoted, and `import-status` gave the command that deletes its topic.

**Cause.** The fix for bequests-1 tells the imports from the node that serves the recovery. No other node notices.

**Why it is open.** No fix was tried. The imports could watch the ledger's record of lost keys instead.

**Test.** `testing/bugs/import/beadles-4.py`, which is expected to fail.
