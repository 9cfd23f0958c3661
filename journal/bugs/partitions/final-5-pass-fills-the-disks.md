# final-5: a pass of compaction that can't fit stops its nodes' appends

**Found by** the tester of compaction on small disks (a model), from 57% full: see [the design's page](../../compaction.md#a-disk-that-fills-during-a-pass).

**How it shows.** The half-made copy takes the disks to their reserve, and those nodes refuse every stream's appends until space is added.

**Cause.** A pass stops only where appends stop. Its pieces are entries of the log, so it can't give them back. A backfill's check is for files that each replica writes by itself, and does not carry over.

**Fix.** Before a round, the leader claims room on each replica. Without room for four times the log, it first sifts with no writes, to weigh what stays. It claims the rest again as it writes, and stops if that is refused.

The first try, commit 82b74a2c, claimed only once, and was left out of 0.4.0 because `aPassOutlivesDisksThatFillInTheMiddleOfIt` failed with it. That test failed once more this time: a piece that full followers wouldn't take left the pass waiting with no reason shown. The status now looks at the disks itself. It then failed as it had at first, since disks filled to the last byte between two measurements. So each piece now waits for a fresh one from the replicas that are in sync. A leader with no byte left then never wrote, and so never stepped down. Writing a small entry didn't make it, so it now hands over to a voter with room. The test is unchanged.

**Test.** `CompactionTest.aPassThatCannotFitWritesNothingAndStopsNoAppend`. `aLogThatIsMostlySupersededNeedsRoomOnlyForWhatStays` guards against a fix that asks for too much.

**Cost.** A call to each replica for each piece, and one more reading of the log where disks are tight. A node that is silent, or runs 0.4.0, counts as having room.
