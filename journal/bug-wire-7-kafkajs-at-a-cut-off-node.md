# wire-7: kafkajs can't start through a node that is cut off

**Found by** the tester of the fixes for clients (a model).

**How it showed.** With the first of its addresses cut off from the cluster, every `subscribe()` failed.

**Cause.** kafkajs goes to its next address only if connecting fails. The first fix of promises-3 made it worse, by hanging up on Metadata, which kafkajs doesn't retry.

**Fix.** A node hangs up only on clients that give a name, so kafkajs fares as it did in 0.2.0: it outlasts a short cut, and fails after its retries in a long one.

**Test.** The script in `testing/bugs`, with a cut of a minute, which is expected to fail. The tester's own, with a cut of 18 s, passed.

**Cost.** Nothing that was measured.

**Still open.** What is left to try is for such a node to close new connections at ApiVersions.
