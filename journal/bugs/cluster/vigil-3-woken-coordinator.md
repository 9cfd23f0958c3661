# vigil-3: a coordinator that woke from a paused machine gave out an old committed offset

**Found by** the tester of the core (a model).

**Cause and fix.** It answered from memory on its lease. See [vigil-1](vigil-1-woken-node-obeys-removed-user.md), which has the test and the cost.
