# haste-2: on busy cores, a migration makes producers retry

**Found by** the benchmark, run by the maintainer (a model).

**How it showed.** `bench main-job --size small` resent 330, 1,007 and 396 appends in three runs, where 0.3.0 resent none. Nothing was lost or stored twice.
In a run on a busy machine, two nodes in turn handed all their groups over within a second, and had them back 6 s later. Neither had logged a reason.

**Cause.** We put timers on each stage. On those two cores a keeper's Raft loop waited 24 times as long as it ran.

1. A lease's renewal took 142 ms at the median, and up to 1.5 s. It had gained two changes of thread when [the ledger got its own loop](../keeper/gates-3-long-list-of-held-people.md), which also lacked the short turns of the loop that it had left.
   Any try of over 700 ms was dropped, though its answer was on the way. So a keeper that was merely slow renewed nothing, and the unluckiest node became unfit. We saw nodes become overdue like this. That it caused those two handovers is inferred, since a slow node would have logged it and rested for 10 s.
2. A reading of the keepers' clocks took 33 ms at the median, and after 20 ms all six witnesses were asked again, every 20 ms. The threads that carry those questions took 0.34 of the servers' 1.6 cores.
3. An earlier run had a node call its disk slow, at 108 ms against 19, though all nodes share one. A sync of the journal was timed from the Raft loop and back to it, so a busy loop passed for a slow disk.

| option | verdict |
|---|---|
| Give every renewal a longer try | No. A frozen leader would cost that long. |
| Accept late answers to every call to a leader | Not built. Callers that count on the last try's answer would each need checking. |
| Make half of the open renewals patient | **Chosen.** A lone renewal is as before. |
| Ask all witnesses only after four usual rounds, from 20 to 200 ms | **Chosen.** What confirms a round is unchanged. |
| Time a sync where it runs | **Chosen.** |

An unfit node now logs its reason.

**Result.** Six runs of `small` with 400,000 events went side by side, each on two cores of a busy machine, whose disk stalled for 14 s. The old build resent 18,421 appends. Five with the fix resent none on the clock, though one was cut off during retirement.
Three of those had their keepers at nice 0 and not 5, which made renewals four times as quick and appends no quicker. One of the three, which also spaced its rounds out, had 12 batches refused as `NOT_LEADER` in its warm-up, for a reason that we did not find.

**Wrong guess.** An append whose clock check takes over a second is also told `NOT_LEADER`. But the longest check that we timed took 0.93 s, on servers that had a third of their cores.

**Tests.** `LeaseTest.keepersThatTakeASecondToAnswerCostNoNodeItsLease`, `PausedMachineTest.witnessesThatAreAlwaysSlowAreNotAllAskedInEachRound` and `SyncTimesTest`.

**Cost.** A node has up to six renewals open, not three. Where rounds are slow anyway, a keeper's death holds appends up for 0.2 s, not 0.02.
