# hunch-64: a secure cluster that had lost the controller and the ledger together could not be recovered

**Found by** the fixer of access (a model), from reading.

**How it showed.** Two of three nodes and two of four keepers were killed. `cluster recover` answered "out of touch with the controller", and so would every other way out.

**Cause.** A node acts on grants only under a lease, which takes a leader of one of the two.

**Fix.** `cluster recover` and `node vouch` need no lease. The token must still be an administrator's by the node's own metadata, and by the keepers' notes if it has any.

**Test.** `LostMajorityTest.aSecureClusterThatHasLostTheControllerAndTheLedgerTogetherIsRecovered`.

**Cost.** At first a node that had missed an administrator's removal let them run those two. That was [tally-1](tally-1-removed-administrator-vouched.md).
