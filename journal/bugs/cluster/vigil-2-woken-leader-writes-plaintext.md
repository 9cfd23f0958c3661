# vigil-2: a leader that woke from a paused machine wrote plaintext after `migrate writers`

**Found by** the tester of the core (a model).

**How it showed.** It took an append, which it could not commit, and the name stayed on its disk until the new leader cut it off.

**Cause and fix.** It trusted its lease. See [vigil-1](vigil-1-woken-node-obeys-removed-user.md), which has the test and the cost. Asking only in partitions that have a policy and no marker was weighed, but a node may sleep through a whole migration's start, or through an amendment.
