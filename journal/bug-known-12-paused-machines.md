# known-12: a paused virtual machine outlives its lease, and a resumed snapshot is believed

**Found by** a search of the known faults (a model).

**How it showed.** By reading. It has not been shown on virtual machines.

**Cause.** Only a starting node asked whether its disk was old, and leases go by a clock that such a pause stops.

**Fix.** A witness now tells each run the highest count that it has heard from that run. A process that has not got that far has gone back in time, and halts. Its next start finds the disk old. The node judges, and not the witness, since a delayed report also carries a low count.

**Test.** `ResumedSnapshotTest`, which gives a witness a report from the run's future.

**Cost.** One optional field.

**Still open.** A resumed node is believed until a witness answers, which takes a second if one is in reach. A machine whose clock stops during a pause still serves out the rest of its leases on waking. The cure for that is a round of heartbeats before each fetch is released, and a round trip in each call of the reader library. That has not been tried.
