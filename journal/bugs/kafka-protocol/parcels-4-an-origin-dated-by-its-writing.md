# parcels-4, parcels-5 and ledgers-2: a `--start latest` group skipped an added partition's events

**Found by** the tester of clients and connectors, and ledgers-2 by the one who recorded takeovers (models).

**How it showed.** A group came to an import with positions that were copied from the source, and the topic got another partition before the group had committed here. Or its offset in one partition was deleted after another had been added. Either way it began the added partition at the end. After a takeover from a backup that lacked the partition, so did any such group (ledgers-2).

**Cause.** A `GroupOrigin` has the number of partitions at its writing. Copies wrote none, and any deletion forgot the row, which was then written again with the new number.

**Fix.** A copied position writes the row, from the switch on. It names no partition, since the source may drop the offsets again. A deletion takes only its own partitions out of the row, which goes once nothing is left.

**Not taken.** Storing "no offset" in the shard for a deleted partition. A recovery can lose that, and the group would then go back to where it first began.

**Tests.** `ImportedEndsTest.andOneThatCameWithCopiedPositionsReadsAnAddedPartitionFromItsStart` and `LostPositionsTest.deletingOnePartitionsOffsetLeavesWhatIsKnownOfTheOthers`.

**Cost.** An import's groups take their rows before the promotion instead of after it. Rows that 0.6.0 wrote late can't be dated again.
