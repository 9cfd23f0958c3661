# operations-8: `local restore` gave its nodes the keepers' ids

**Found by** the reviewer of operations (a model).

**How it showed.** With an inventory that listed the keepers first, the drill never started.

**Cause.** Local nodes were always numbered from 1.

**Fix.** They are numbered clear of the lender's nodes, unless its keepers have a local cluster's ids, from 101 on.

**Test.** `ClusterFolderTest.aLocalBorrowerTakesNoIdOfAKeeper`. The reviewer's script reads a secure cluster as a consumer that it never declares, so it can't pass as it is. With `consumer set` added, it does.

**Cost.** None.
