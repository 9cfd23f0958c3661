# relays-3: a static member that came back under the newer protocol left partitions with no reader

**Found by** the tester of clients and imports (a model). It is the mirror of [taps-5](taps-5-static-member-goes-back.md).

**How it showed.** A static and a dynamic classic member were closed, and the static one came back under `group.protocol=consumer`. Nobody read the other's partitions, and no client had an error. Apache Kafka 4.4.0's broker does the same.

**Cause.** The coordinator converts the group with its last assignments as the target. A member that takes its own place doesn't raise the epoch, so the rebalance that was due is forgotten.

**Fix.** Once that join is accepted, the member is removed and joined again as a newcomer (`ProtocolChanges`).

**Not taken.** Removing its classic self first. A refused join would then evict a running member, as in [hunch-191](hunch-191-refused-join-evicts.md).

**Test.** `RebalanceTest.norDoesOneThatGoesOnToTheNewerProtocolDuringARebalance`.

**Cost.** The static member that converts a group causes a rebalance.
