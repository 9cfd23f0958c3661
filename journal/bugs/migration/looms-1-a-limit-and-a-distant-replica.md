# looms-1: a backfill with `--max-rate` never ends while a replica is over 300 ms away

**Found by** the tester of the migration (a model).

**How it shows.** 12,000 events at 1,000 a second stood at 11,000 for good, with no alarm about it, and an erasure stayed at `key-destroyed`. Lifting the limit ended it in a second.

**Cause.** `RateBank` forgets a node that has not drawn for 350 ms, and gives a newcomer nothing. That node keeps its ranges, since nobody may repeat a sealing under a limit.

**Fix.** A node tells the bank how often it really asks, its last call's time included, and the bank forgets each node by that node's own period. The call is unchanged.

Two other designs were weighed. One bucket, from which a draw takes what has accrued since anyone's last, is what [panels-8](../console/panels-8-time-left-ran-out-early.md) began with: whoever asked first took all. One period's share for a newcomer leaves a node that is 400 ms away with a ninth of its due.

**A lead, fixed with it.** A pause admitted every range that was waiting for its rate. Those are now refused.

**Tests.** `ScarcityTest.aDistantReplicaGetsItsShareOfALimit` and `aPauseSealsNothingThatWasWaitingForItsRate`.

**Cost.** None. A distant node gains only once it and the first partition's leader are upgraded.
