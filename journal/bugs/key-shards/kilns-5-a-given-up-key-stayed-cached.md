# kilns-5: a key that a recovery gave up stayed in a cache, and later events were lost

**Found by** the tester of the core (a model), on real processes.

**How it showed.** After `key-shard recover` under load, 31 and 19 of 9,000 later events were sealed under keys that the shards no longer had. An export had put those keys in the bulk cache.

**Cause.** `LedgerView.enter` raised the epoch, and then emptied the live and the bulk cache in turn. An append between the two copied an old key from the second into the first, with a ticket of the new epoch. The simulator has one thread, so it can't come between them.

**Fix.** A node has no lease while it enters an epoch, and a look-up reads the epoch before it looks for the lease. So either its ticket goes stale, or every cache is empty. Emptying the caches in the other order would have closed only this one path.

**Test.** `EpochTest.aNodeServesNoKeyWhileItsCachesAreBeingEmptied`.

**Cost.** Appends wait while the caches are zeroed, once for each recovery or takeover.
