# final-5: a pass of compaction that can't fit stops its nodes' appends (open)

**Found by** the tester of compaction on small disks (a model), from 57% full: see [the design's page](../../compaction.md#a-disk-that-fills-during-a-pass).

**How it shows.** The half-made copy takes the disks to their reserve, and those nodes refuse every stream's appends until space is added.

**Cause.** A pass stops only where appends stop. Its pieces are entries of the log, so it can't give them back. A backfill's check is for files that each replica writes by itself, and does not carry over.

**A fix that was tried** is commit 82b74a2c, which the history keeps without its changes. Before a round, the leader claims room on each replica. Without room for four times the log, it first sifts with no writes, to weigh what stays.
It passed 81 of 82 tests of compaction. The failure was not understood until the release's code was frozen, so the fix was left out. It has not run on real processes or under the scenarios' seeds.

The failure was `aPassOutlivesDisksThatFillInTheMiddleOfIt`, with two disks left 1% free: "Group is not available". The same steps fail so on 5 of 10 other seeds without the fix.
That 1% is 7 kB, under two pieces, so the disks seem to fill to the last byte before their space is next measured. That test needs larger disks before the fix can go in.

**Test.** `CompactionTest.aPassThatCannotFitWritesNothingAndStopsNoAppend` is expected to fail. `aLogThatIsMostlySupersededNeedsRoomOnlyForWhatStays` guards against a fix that asks for too much.

**Cost** of the tried fix: a call to each replica a round, and one more reading of the log where disks are tight.
