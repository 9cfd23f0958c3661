# stress-7: erasures that the keepers accepted stopped a node for good (also known-11)

**Found by** the reviewer of limits and load (a model).

**How it showed.** A node of 256 MB ran out of memory at about 2.5 million erasures, and at every start.

**Cause.** Only the keepers' room was checked.

**Fix.** A node that is near its limit records it in the metadata, where it counts while the node is down. Each request carries the least, and the ledger's leader refuses by it. A shard makes no new key while one of its nodes is full.

**Test.** `ErasureTopicTest.erasuresThatANodeHasNoRoomForAreRefusedAfterAnAlarm`; `KeysTest.aNodeThatIsFullIsGivenNoNewKeysAndStillServesItsOwn`.

**Cost.** Erasures and new people are refused at three quarters of a node's memory. On three default nodes that is 30 million erasures, where they used to stop at about 40.

The second half of known-11 has [its own entry](../partitions/known-11-unbudgeted-reads.md).
