# known-13: seven smaller faults that the manual admitted

**Found by** a search of the known faults (a model), by reading.

## A false `erased` after a rollback that loses only the last second's keys

**How it showed.** The log nodes are imaged, Ben gets a key, and the images are put back within a second. No alarm is raised, Ben's erasure says `erased`, and the later disks still open his events.

**Cause.** The keepers heard of new keys only once a second, so the restored table was not short of their record, and the shard reported that Ben had no key.

**Fix.** No key leaves a shard before the keepers have recorded its slot (`RecordedSlots`). The leader records at once, one call at a time for all who wait, and tells its followers. A follower that misses the news asks the keepers after a second.

Three other ways were rejected. Raising `keys-lost` on every proven rollback misses an image from the last 2 s, which nothing proves. Recording only the first key after a pause misses the last second of steady growth. Destroying the next slots under each new leader gives up keys that the newest disks may still have, without asking.

**Tests.** `KeyRecoveryTest.aKeyMadeJustBeforeARollbackDoesNotOutliveItsErasure`, and `RecordedKeysTest`.

**Cost.** A new person's first append waits for a second commit, among the keepers, and so for their elections too. The ledger gets a small entry for each batch of new keys. There is one new message.

## A retry stored twice after 15 minutes on a crowded node

**Cause.** To make room, a crowded node forgot producers that had been idle for 15 minutes, and then took a repeat for a new batch.

**Fix.** It packs them instead (`ProducerShelf`), at 32 bytes a batch, and keeps them for a day. The log says how much time has passed for them, so changes of leader don't keep them for ever. With both rooms full, new producers wait.

Spilling to disk would have no such bound, but every new producer would need a read on the Raft loop, and every snapshot a copy of the file. Keeping only the last sequence would halve the room, but could not give a repeat its offset.

**Tests.** `ProducersTest`: the two tests of a crowd.

**Cost.** Up to another sixteenth of `memory_mb`, on the heap and in snapshots. With the default, a node sustains about 48 new producers of one batch a second, where it sustained some 300 by forgetting them. These figures are computed, not measured. `Forget` and the snapshot gain fields, which 0.2.0 ignores.

## A node halted when one replica met a recovered leader

**Cause.** Only a restart could empty a replica.

**Fix.** `ReplicaKeeper` closes that replica and opens it again. It is not deleted, since a range file in its folder may be the last copy. A keeper still stops: the ledger's state is made once in a process, and it hosts nothing else.

**Test.** `PartitionRecoveryTest.aReplicaThatARecoveryOverrulesIsCopiedAfreshWhileItsNodeRunsOn`. The simulation no longer excuses this halt.

## A producer refused until its delivery timeout, after a recovery or in a stream made again

**Cause.** The partition waited for batches that had been acknowledged and were gone. Only Java producers can be told to renumber.

**Fix.** Where batches may have been lost, a producer goes on from any sequence once it retries its earliest refused batch, which shows that it has settled all before it. A first try is not enough, as an earlier batch may lie with a silent leader. `UNKNOWN_PRODUCER_ID` was rejected, since it is fatal to a librdkafka that is retrying.

**Tests.** `ProducersTest.producersWhoseBatchesARecoveryLostGoOn` and `aProducerGoesOnInAStreamThatWasMadeAgain`.

## Running clients ignored a takeover's leaders

**Cause.** The leader epoch is the Raft term, which begins again in the new cluster, under the same topic id.

**Fix.** A stream that replaces lost partitions gives the highest epoch, as a recovered partition already did. Adding an offset to the term was rejected, since the old partition may have been recovered.

**Test.** `MetadataApiTest.afterATakeoverNoClientCanHaveSeenAHigherLeaderEpoch`. A Java and a librdkafka producer also ran on through a real takeover at the same addresses.

**Cost.** On such a stream a client can't tell a stale leader by its epoch, so it may need one more retry at a change of leader.

## Kafka's metadata called every live replica in sync

**Fix.** Leaders report their lagging members with their health, and the listener asks the controller for them once a second. Without the controller it still lists every replica.

**Test.** `MetadataApiTest.aLiveReplicaThatLacksCommittedEntriesIsNotInSync`.

## An unexpected exception in a call between nodes did not stop the node

The manual said that it does. The rule was changed and the code was not: one bad message, sent to each replica in turn, would otherwise stop a whole group. The call is logged and refused, and the simulator still stops on it.
