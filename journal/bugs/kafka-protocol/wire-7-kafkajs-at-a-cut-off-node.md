# wire-7: kafkajs could not start through a node that was cut off

**Found by** the tester of the fixes for clients (a model).

**How it showed.** With the first of its addresses cut off from the cluster, every `subscribe()` failed.

**Cause.** kafkajs goes to its next address only if connecting fails.

**Failed tries.** The first fix of promises-3 made it worse, by hanging up on Metadata, which kafkajs doesn't retry. Sparing clients that give no name put it back as it was in 0.2.0: it outlasted a short cut only.
An orderly close at ApiVersions would not do either, by kafkajs's source: that error has another name, and the same address is tried again.

**Fix.** A node that reaches neither the controller nor any leader resets the connection at ApiVersions. It does so only for version 2, with which kafkajs opens. kafka-python opens with version 0, and would take a broken connection for an old broker.

**Test.** `ListenerEdgesTest.aNodeThatIsCutOffAndKnowsOfNoLeaderHangsUp`. The finder's script, with its cut made a minute long, had all six consumers read.

**Cost.** Such a first exchange waits for the controller's answer, for a second at most.
