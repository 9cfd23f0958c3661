# storm-23: a disk was struck off while its journal still had the old stream

**Found by** the simulation, in `system` seed 98000111 at f69a10c8.

**How it showed.** A node was drained during a second migration. When that retired, a city that the new policy calls personal was still in the node's journal. An erasure could have been reported `erased` meanwhile.

**Cause.** The journal has sealed events, with their clear fields, until its next checkpoint: up to 15 s, or until the node's next start. A compaction purged it, but deleting a whole replica did not, nor did installing a snapshot. The first guess was the snapshot, but a trace showed the deletion.

**Fix.** The journal notes when a log closes or is reset. A node purges it before it claims that a copy is gone, retired or scrubbed.

**Not taken.** Purging in the deletion itself needs room, and a deletion must work on a full disk.

**Tests.** `RetirementTest.aReplicaThatMovesAwayLeavesNothingInItsNodesJournal` and `JournalTest.whatALogHasDroppedCanBePurgedFromTheJournal`. An early form of the first passed without the fix, probably since a routine checkpoint came in between.

**Cost.** A checkpoint after replicas have left.
