# storm-20: a busy node that was far from its witnesses ran out of memory

**Found by** the simulation, in a seed that gave a leader's machine 150 ms of delay.

**How it showed.** Within seconds the node had 185,000 calls for the time under way, and then no heap. It took steady fetches, and over 20 ms to every witness and back.

**Cause.** [known-12's fix](known-12-paused-machines.md) begins another round when one has had no answer for 20 ms, and also when an answer comes. An answer to a round that had been given up on began a second chain of rounds, and each chain did the same.

**Fix.** `Wakefulness` knows which round it awaits. Only the end of that round, or of a later one, begins the next. A late answer still confirms whoever waited for it.

**Test.** `PausedMachineTest.aBusyNodeThatIsFarFromItsWitnessesAsksThemAtASteadyPace`, which ran out of memory in one simulated second.

**Cost.** None.
