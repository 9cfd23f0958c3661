# flocks-1: a group that waited for its `--start` skipped what came meanwhile

**Found by** the tester of lag and groups (a model), in the fix of [relays-2](relays-2-rebalance-before-first-commit.md).

**How it showed.** Under 0.3.0 a filtered librdkafka group had committed on one partition of two. After the upgrade it was restarted, and waited, as it should. A refund came on each partition, and the operator declared `--start latest`. The group never got the second partition's.

**Cause.** `latest` was read when the wait ended. 0.3.0 lost what came during a restart; the wait stretched that to however long the operator took.

**Options.**

- Let a group that has some position go on as under 0.3.0. That keeps lead-6 for as long as nobody declares it again.
- Begin where the leader last saw it fetch. What was fetched may not have been handled.
- Keep the ends in the coordinator's memory. Coordinators move most just after an upgrade.

**Fix.** As a group begins to wait, `GroupStarts` stores each end in the metadata of a commit whose offset is -1. Clients, backups, imports and the lag already take that for no position. `latest` begins there, and `earliest` ignores it.

**Test.** `FilterWithoutStartTest`, which now appends during the wait and restarts the cluster.

**Cost.** One commit for each group that waits. What comes between a member's stop and its next ask is still skipped, as under 0.3.0, until the consumer is declared again.
