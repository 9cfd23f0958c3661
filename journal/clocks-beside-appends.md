# Reading clocks beside appends

## The problem

Before an append enters a log, [half of the keepers must show](bugs/cluster/known-12-paused-machines.md) that the leader's machine was not paused. A round began on the control loop at a turn's first request, so the rest needed a second.
Each round woke the control loop for two timers, and a network thread for each packet. Those threads took 0.9 of 3.7 cores in `bench appends`.

## Options

| option | verdict |
|---|---|
| Each Raft append names a deadline on the follower's clock | Not built. A leader and a follower that are paused together would commit a revoked user's event, or acknowledge one after a takeover. Only a keeper is sure to have been awake. |
| Ask the keepers beside the commit, and hold the acknowledgement | Not built. The event is then on a majority, and any later leader commits it. It may also be plaintext past a marker ([vigil-2](bugs/cluster/vigil-2-woken-leader-writes-plaintext.md)). |
| Let one answer stand for some milliseconds | No. They are counted on the clock that may stop. |
| Ask the same keepers, in the Raft loop's own packets | **Chosen.** The rule is unchanged, and `PausedMachineTest` with it. |

The question goes to the Raft loop with the turn's other tasks, and leaves on the append connections. The keepers' Raft loops answer, which they can now that [the ledger has left them](bugs/keeper/gates-3-long-list-of-held-people.md).
The answer arrives on the thread that admits the appends. One timer watches all rounds. A round that is [late](bugs/partitions/haste-2-slow-keepers-move-leaders.md) is repeated on the control connections, since a disk can block a Raft loop. Fetches share these rounds, and start their own as before.

## What it gave

[The runs](recording-new-keys.md#what-it-gave) went from 377, 386 and 372 CPU-µs an event to 229, 277 and 365. Over 4 s of each, without the compilers, the servers' cores went from 3.85, 3.78 and 3.55 to 2.68, 3.22 and 3.20.
Part of that may be longer rounds, since the answers count among [the packets that set them](counting-packets.md). A single append still waits for a round trip, and was not timed again.
