# clocks-6: a tool's second skip was not recorded if its user had read that far

**Found by** the tester of the fixes to clocks and late requests (a model).

**How it showed.** One group read to the tail. A tool under the same name moved another group to 11 and then to 97 over one connection, and only the first move was recorded.

**Cause.** The fix of [access-9](../cluster/access-9-groups-not-audited.md) left out a commit if its sender had read that far. A fetch names its user or client id, but no group, and comes over another connection.

**Fix.** Such commits are no longer left out, but share a record that is made when they pause (`CommitRun`). It has the last offsets, and how many commits it stands for. Each record doubles the pause that the next needs, so a consumer makes a few, and one more when it stops.
A first try kept that record only in memory, so a crash lost it. Now the first such commit is on the node's disk before it is made, and is recorded instead if the node stops.

**Not taken.** Nothing ties a fetch to a commit. Requiring an unbroken read from the old offset doesn't help, since the other group has made one. Recording every commit would let a consumer that picks its own partitions fill a trail that is kept for ever.

**Tests.** `CommitRunTest`, and `GroupAuditTest.aSecondSkipIsRecordedThoughAnotherGroupOfTheSameNameHasReadThatFar`.

**Cost.** Such a consumer adds up to one record an hour, once its pause has grown. The first commit after each record waits for a sync of its node's disk.
A move that is overtaken by a further one within the pause is only counted.
