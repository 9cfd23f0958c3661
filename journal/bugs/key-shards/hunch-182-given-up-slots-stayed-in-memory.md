# hunch-182: a recovered shard kept the slots that it had given up in memory

**Found by** a tester (a model), from reading, and shown in the simulator by the fixer of keys (a model). The fix of hunch-77 caused it.

**How it showed.** With a zone of keepers lost, the keyring that a shard could load after `key-shard recover` still reached every slot that was given up. Nothing makes a replica load it again when the zone returns. So, by reading, its memory and a lost disk would open a person who was reported as `key-destroyed`.

**Cause.** A replica loads its keyring afresh when its shard enters the new epoch. That used to come after the new root, and could now come before it.

**Fix.** The keepers leave out of the pages that they give a shard every range that the ledger has an order to destroy.

**Tests.** `LostZoneTest.aShardThatGoesOnMeanwhileIsNotGivenTheSlotsThatAreToBeDestroyed`, and `KeyringTest.aRangeThatIsNotYetSealedTakesExactlyItsLeavesFromAShard` for the living people's leaves.

**Cost.** While such an order waits, each call for pages opens a few more.
