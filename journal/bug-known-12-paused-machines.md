# known-12: a paused virtual machine outlives its lease, and a resumed snapshot is believed

**Found by** a search of the known faults (a model).

**How it showed.** By reading. It has not been shown on virtual machines.

**Cause.** Only a starting node asked whether its disk was old, and leases go by a clock that such a pause stops.

**Fix.** A witness now tells each run the highest count that it has heard from that run. A process that has not got that far has gone back in time, and halts. Its next start finds the disk old. The node judges, and not the witness, since a delayed report also carries a low count.

**Test.** `ResumedSnapshotTest`, which gives a witness a report from the run's future.

**Cost.** One optional field.

**Leases after a stopped clock.** No clock in the guest can tell, but another machine's can.

- A log node reads the steady clocks of up to seven other nodes each second. Before it sends events, an offset, keys or an export, one of them must answer a round that began after the request came (`Wakefulness`). If that clock has run further than its own, it confirms nothing for 5 s, by when every lease from before has run out. No lease had to change.
- The reader library asks a node for its position in the ledger in each call, and borrows the call's keys afresh if it is behind.

Confirming each partition's leadership was weighed instead. It costs a round for each partition, and misses a leader whose group could elect no other meanwhile. Asking the keepers would put every fetch of a large cluster on them.

**Tests.** `PausedMachineTest`, and `SealedReaderTest.aReaderWhoseClockStoodStillOpensNobodyErasedMeanwhile`. `cutOffItStopsOpeningWhenTheLeaseLapsesAndLaterWipesItsKeys` now has a reader that trusts its clock, since any other stops at once. It has still not been shown on virtual machines.

**Cost.** A fetch that has events waits for a round trip, and up to 1 ms more, unless one has been made since it came. A node that hears none of its witnesses sends no events until it has been so for 5 s. The reader library makes a round trip in each call, so the deserializer makes one for each record, and a reader that is cut off stops at once. `trustingTheClock` gives the old behaviour back, and is off by default.

| records a second, with every key cached | asking in each call | trusting the clock |
|---|---|---|
| One record a call, as in the deserializer | 115 | 232,000 |
| 500 a call | 62,000 | 747,000 |

That was one thread and a local cluster on four cores of an overloaded machine, where a bare HTTP request took 0.7 to 1.6 ms. Letting one answer stand for some milliseconds would give the deserializer its speed back, but those milliseconds are on the clock that may stop.

**Still open.** A node is misled if the witness that answers first was paused with it, and its clock stopped too. Waiting for a majority of the keepers would close that, at the price of putting every fetch on them. A process that is resumed from a memory snapshot is believed by its peers until a witness answers, which takes a second if one is in reach.
