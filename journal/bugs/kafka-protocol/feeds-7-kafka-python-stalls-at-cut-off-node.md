# feeds-7: kafka-python stalled for as long as its node was cut off

**Found by** the tester of clients and connectors (a model).

**How it showed.** 100 s after the cut, 6 of 6 producers and 5 of 6 consumers had made no progress.

**Cause.** The fix of [wire-1](wire-1-kafkajs-coordinator.md) spared every client that gives no name from being hung up on. kafka-python gives none either, and goes on asking the same node.

**Fix.** Only an unnamed client that asks in kafkajs's versions is spared: Metadata 6, or FindCoordinator 2.

**Test.** `ListenerEdgesTest.aNodeThatIsCutOffAndKnowsOfNoLeaderHangsUp`.

**Cost.** Nothing that was measured.
