# known-13: seven smaller faults that the manual admitted

**Found by** a search of the known faults (a model), by reading.

## A false `erased` after a rollback that loses only the last second's keys

**How it showed.** The log nodes are imaged, Ben gets a key, and the images are put back within a second. No alarm is raised, Ben's erasure says `erased`, and the later disks still open his events.

**Cause.** The keepers heard of new keys only once a second, so the restored table was not short of their record, and the shard reported that Ben had no key.

**Fix.** No key leaves a shard before the keepers have recorded its slot (`RecordedSlots`). The leader records at once, one call at a time for all who wait, and tells its followers. A follower that misses the news asks the keepers after a second.

Three other ways were rejected. Raising `keys-lost` on every proven rollback misses an image from the last 2 s, which nothing proves. Recording only the first key after a pause misses the last second of steady growth. Destroying the next slots under each new leader gives up keys that the newest disks may still have, without asking.

**Tests.** `KeyRecoveryTest.aKeyMadeJustBeforeARollbackDoesNotOutliveItsErasure`, and `RecordedKeysTest`.

**Cost.** A new person's first append waits for a second commit, among the keepers, and so for their elections too. The ledger gets a small entry for each batch of new keys. There is one new message.
