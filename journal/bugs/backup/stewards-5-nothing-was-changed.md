# stewards-5: a declined takeover said that nothing was changed

**Found by** the tester of the fixes to takeovers (a model).

**How it showed.** An operator answered `yes` to a takeover's first question and `no` to its second. The command said "Nothing was changed.", but the old cluster was fenced, and neither took appends.

**Cause.** `Confirmation` had one text for every declined question. A key shard's recovery asks a second question too.

**Fix.** Both say how things stand, and how to finish.

**Test.** The acceptance test `RestoreTest.aTakeoverReplacesAClusterWhoseLogNodesAreAllLost` declines on a terminal, and then finishes. The recovery's text has no test.

**Cost.** None.
