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

Confirming each partition's leadership was weighed instead. It costs a round for each partition, and misses a leader whose group could elect no other meanwhile.

**Witnesses that were paused too.** At first any one witness was enough, and it might have been paused with the node. But no erasure or revocation outlasts a lease unless most of the keepers are awake. So before personal values, keys or admin requests, half of the keepers must now answer, or all that the node has heard in the last 6 s.
Asking that of everything stalled commits and keyless reads for 6 s when the keepers were cut off, so at first those and appends took any one witness.
A large cluster's nodes space their rounds by 0.05 ms for each node, which bounds the keepers' load.

**Tests.** `PausedMachineTest`, and `SealedReaderTest.aReaderWhoseClockStoodStillOpensNobodyErasedMeanwhile`. `cutOffItStopsOpeningWhenTheLeaseLapsesAndLaterWipesItsKeys` now has a reader that trusts its clock, since any other stops at once. It has still not been shown on virtual machines.

**Cost.** A fetch that has events waits for a round trip, and up to 1 ms more, unless one has been made since it came. A node that loses touch with most of the keepers serves no personal values or admin requests for up to 6 s, unless it sees that their processes have stopped. The reader library makes a round trip in each call, so the deserializer makes one for each record, and a reader that is cut off stops at once. `trustingTheClock` gives the old behaviour back, and is off by default.

| records a second, with every key cached | asking in each call | trusting the clock |
|---|---|---|
| One record a call, as in the deserializer | 115 | 232,000 |
| 500 a call | 62,000 | 747,000 |

That was one thread and a local cluster on four cores of an overloaded machine, where a bare HTTP request took 0.7 to 1.6 ms. Letting one answer stand for some milliseconds would give the deserializer its speed back, but those milliseconds are on the clock that may stop.

**A witness on the same machine.** Appends, groups and keyless reads asked whichever witness was quickest. That is the keeper on the node's own machine, which every pause stops too. Now a witness in another zone must answer. See also [watches-1](watches-1-own-zone-vouched.md). So the round trip crosses zones, and a node that loses all other zones waits for up to 6 s.
The test is `PausedMachineTest.norByOneInItsOwnZone`.

**A resumed follower's vote.** It refuses votes for 0.9 s, but reported only each second, which left it a tenth of a second to vote in. Now a node that has missed a leader for 0.4 s reports again, every 0.4 s until it has one.
The test is `ResumedSnapshotTest.itStopsBeforeItVotesIfItsWitnessIsInReach`.

**Two nodes in different zones, paused together.** They vouched for each other about appends, groups and reads of no personal values. They did so about personal values too, if the keepers that had stayed awake had since stopped or restarted, or had long been out of reach. A review of the known issues (a model) showed that the wait which had been ruled out is short and happens once.

- There is one rule, and one `Wakefulness` for each node where there were two: half of the keepers answer, or all that the node has heard in the last 6 s.
- A keeper that has stopped or restarted still counts as heard. The review's design only kept a stopped one, and a restart would still have lowered the count.
- A node that has heard fewer than half has no lease on keys. Otherwise the one keeper in its reach could be paused with it.

The tests are `PausedMachineTest.norByThatWitnessIfEveryKeeperHasStoppedMeanwhile`, `norIfEveryKeeperHasRestarted` and `aNodeThatIsToldTheTimeByFewerThanHalfOfTheKeepersHasNoLeaseOnKeys`. `whatMustGoOnWithoutTheKeepersNeverWaitsForThem` contradicted the fix, and now allows those 6 s.

That fix had a hole, which the migration's `FaultsTest` showed as a batch that was written and then reported as in doubt. An append checked its lease and began to wait. When the keepers had been unheard for 6 s, the other witness was enough, and the append went ahead on the lease that had just ended. Now whoever began to wait before that moment is refused. The test is `whatBeganUnderALeaseIsNotConfirmedMerelyBecauseThatHasEnded`.

In three pairs of runs on four cores of an overloaded machine, single appends took 6.1, 3.2 and 3.7 ms at the median before, and 7.1, 3.8 and 4.6 ms after. The later build had other fixes too, so the whole sixth to quarter may not be this one's.

The cost: when most keepers vanish or restart together, commits and keyless reads wait once, for up to 6 s. Appends then stop at once, where they had gone on for the rest of a 5 s lease. So `AppendTest.anAppendThatCommitsAfterTheLeaseHasLapsedIsNotAcknowledged` now drops only the lease's renewals. An append waits for two keepers' answers in place of one node's.

**Limits, which the threat model states.**

- A node that has been without most keepers for 6 s goes by one witness in another zone, since commits must survive the keepers' loss. It has no lease on keys then, so it takes no append and opens nothing. If both are paused, it can honour a revoked right to other reads for the rest of a 5 s lease.
- A resumed process votes while no witness that heard its later counts is in reach. Those counts are all that tells it from a sound follower whose leader has died. To meet one for certain, a vote would need half of the witnesses. Four of a node's six are keepers, so no group could elect without them. Comparing the candidate's clock tells nothing if that has restarted, which is the usual way to have fallen behind.
  No protocol can close this. Take a follower that was paused, and one that acknowledged an entry and was then rewound to the instant before. With the leader dead, every surviving state is the same in both, so whatever elects in the first loses the entry in the second. Kafka loses it too. The expected-failure test, which demanded no election, is gone.
  With a witness in reach, a process that was leading, or had no leader, at its snapshot is believed for up to a second.

**A test that this showed to be wrong.** After every keeper has restarted, a node can now lose its lease between a batch's commit and its answer, and says that the batch may have been written. The migration's `FaultsTest` sent such a batch again with no idempotence, and so stored it twice on two seeds of six. That append is now idempotent, with the same seeds and faults.
