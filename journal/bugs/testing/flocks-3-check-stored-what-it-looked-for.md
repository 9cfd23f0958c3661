# flocks-3: the benchmark's look at a commit could store one

**Found by** the tester of lag and groups (a model), by reading.

**How it would show.** `RareType` waits until kcat's group has committed past an event. It asked under the consumer's own name, which had `--start latest`. Had the cluster lost the group's position just then, the question would have stored the end, and passed.

**Fix.** It lists all of the group's positions, which stores nothing.

**Test.** `RareTypeTest` runs the check. No test plants such a loss.

**Cost.** None.
