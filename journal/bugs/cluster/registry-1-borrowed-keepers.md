# registry-1: keepers that outlived their cluster could not be vouched for

**Found by** the reviewer of the registry (a model).

**How it showed.** The log nodes and one keeper were lost in one outage. The other three waited for `node vouch`, which no cluster could send them, so no takeover was possible.

**Cause.** Every command looked for keepers in the cluster's own table of nodes. Borrowed ones are not there.

**Fix.** `KeeperDirectory` gives a cluster's keepers, own or borrowed. It asks borrowed ones every 2 s who they are, which needs no leader, and stores the answer. Vouching, recovery, adoption, addresses and the search for the ledger's leader all use it.

**Test.** `BorrowedKeepersTest.itVouchesForThoseThatOutlivedTheirCluster`.

**Cost.** A call to each keeper every 2 s, from each node of a borrowing cluster. `node vouch --all` on such a cluster now includes the keepers.
