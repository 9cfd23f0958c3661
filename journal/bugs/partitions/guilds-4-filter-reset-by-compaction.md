# guilds-4: once compaction was turned on, a filtered consumer skipped wanted events

**Found by** the tester of clients and connectors (a model).

**How it showed.** A trim deleted only other types past a filtered consumer's commit. After `stream alter --compact` the consumer was out of range, and reset to the end.

**Cause.** A table also serves tombstones to every filter. The trim had noted only the types that were served then, so nothing said that no tombstone had gone.

**Fix.** While any consumer has a filter, every deletion notes the last tombstone too. A consumer is now reset only if one did go, which a table's reader must hear of.

**Test.** `SkippingTest.itStillDoesOnceCompactionHasAddedTombstonesToWhatItIsServed`.

**Cost.** None. Deletions by 0.4.0 have no such note.
