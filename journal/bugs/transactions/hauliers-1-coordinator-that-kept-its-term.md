# hauliers-1: a coordinator that was only cut off during a recovery committed a torn transaction

**Found by** the tester of the fixes to replication and placement (a model).

**How it showed.** Two of its three nodes were out of the recovery's reach, and kept their leader. The open transaction was then committed without its lost event.

**Cause.** The coordinator looked for missed recoveries only for transactions of an earlier term, as if a shard that a recovery can't reach had no leader.

**Fix.** Every commit looks, in recent metadata. No transaction joins that participant until the row has gone, so that new ones are not taken for torn.

**Test.** `TransactionTest.norDoesOneThatWasOnlyOutOfTheRecoverysReach`.

**Cost.** While the controller is out of reach, a commit asks the keepers first.
