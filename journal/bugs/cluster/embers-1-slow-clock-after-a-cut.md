# embers-1: after an outage, one slow clock still refused events that were stamped rightly

**Found by** the tester of the core (a model), on real processes. It is the rest of [storm-24](../partitions/storm-24-refused-by-a-slow-clock.md).

**How it showed.** One node's clock was two hours behind, and the network between the servers failed for 35 s. Just after it mended, 1,680 events got `INVALID_TIMESTAMP`, which is final.

**Cause.** Other nodes' clocks are forgotten after 30 s, and asked every 5 s. With none, or with one that was later, a node took its own for the agreed time. The earlier of two clocks is safe for deleting by, but not for dating by.

**Fix.** `AgreedTime.known` wants three clocks, or two that agree. Without them it runs on from the last time that it had them, by the steady clock. A node that has had none since its start has such an event sent again.

**Not taken.** The later of two clocks would let a fast one keep erased people's ids for years.

**Tests.** `UpkeepTest.norDoesItOnceTheOtherClocksHaveFallenSilent` and `oneThatHasHeardNoneSinceItsStartHasSuchAnEventSentAgain`.

**Cost.** That wait, of up to 5 s if the others are up. Before the switch to 0.3.0, a node that has heard none goes by its own clock.
