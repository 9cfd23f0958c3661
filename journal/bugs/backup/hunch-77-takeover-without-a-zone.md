# hunch-77: a takeover stops half way while one zone of six keepers is lost

**Found by** the tester of the operator's tools (a model), from reading, and shown on real processes by the fixer of remade streams (a model).

**How it showed.** It fenced the old cluster, and then failed with "Group ledger-0 is not available". It finished after `keeper adopt`, one `keeper replace` in a third zone, and a second run.

**Cause.** It waited for the slots of lost keys to be destroyed, which takes a new root, and so keepers in three zones. `key-shard recover` did the same, and left its shards stopped.

**Fix.** Both wait 7 s for that, and then go on, since the ledger has the order. Every root that is drawn afterwards lacks those slots, and the shards report on no erasure before then. So erasures wait at `accepted`, as they do anyway while a zone is lost.

Refusing before the fence was rejected. Only the owner can adopt the keepers and replace one, so a zone that is lost for good would have left no way on.

**Test.** `LostZoneTest`.

**Cost.** Until the root can change, the lost disks and the keepers' shares together still open the keys that were given up.
