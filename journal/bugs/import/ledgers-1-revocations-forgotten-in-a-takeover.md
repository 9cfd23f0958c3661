# ledgers-1: after a takeover, `--acls` gave a revoked grant back

**Found by** a model that tested imports, takeovers and estates on real processes.

**How it showed.** An analyst's imported grants were revoked. After a takeover the users were added again, and the import was run again, as its alarm says. She could read everyone's names.

**Cause.** What operators have taken from each user is in a table that ended with the cluster, and a missing row means that nothing was taken.

**Fix.** The fence adds the old cluster's rows to the drill's. It goes by the table's keys, not by the users, so they outlive a second takeover before she is added again. A lasting table would have needed a new name, and a move of 0.6.0's rows.

**Test.** `SuccessionTest.whatWasTakenFromAUserIsKnownAfterTwoTakeoversThoughNobodyAddsHerAgain`, which failed without the fix.

**Cost.** A grant that was revoked and then given back by hand must be given by hand after a takeover too. The import names it.
