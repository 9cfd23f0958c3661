# hunch-4: a `sealed` consumer got plaintext after its cutover

**Found by** a tester of migration (a model), by reading. The simulator then showed it.

**How it showed.** A partition's leader could get no metadata. The cutover was acknowledged, and the leader then served the old stream to that consumer.

**Cause.** A cutover waited only for the nodes that were in touch with the controller. And a node that had heard from neither the controller nor the keepers stopped its appends, but not its reads, so `consumer set --reads sealed` had the same gap.

**Fix.** The cutover of a `sealed` consumer waits until every log node has it, or can no longer count as informed. A node that is not informed serves only the stored form of a stream with a policy.

**Test.** `WrongStreamTest.aLeaderThatHearsOfNoMetadataGivesNoPlaintextAfterASealedConsumersCutover`.

**Cost.** Such a cutover asks each log node, and takes about 7 s while one is silent. If the keepers are away too, it answers 504 and must be run again.
