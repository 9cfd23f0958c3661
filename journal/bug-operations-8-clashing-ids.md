# operations-8: `local restore` gave its nodes the keepers' ids

**Found by** the reviewer of operations (a model).

**How it showed.** With an inventory that listed the keepers first, the drill never started.

**Cause.** Local nodes were always numbered from 1.

**Fix.** They are numbered clear of the lender's nodes, unless its keepers have a local cluster's ids, from 101 on.

**Test.** `ClusterFolderTest.aLocalBorrowerTakesNoIdOfAKeeper`.

**Cost.** None.
