# pipes-4: a group that had moved to an import still lost its position

**Found by** the tester of clients and connectors (a model).

**How it showed.** A consumer with `group.protocol=consumer` and a `SubscriptionPattern` joined here, and committed nothing. Its old group was deleted at the source, its position went here too, and it skipped five events. So did one that uses `assign()`.

**Cause.** A group counted as moved only for the streams that its first heartbeat named, and only if the controller took the note.

**Fix.** The first fix also counted every stream that a member is assigned, which left `assign()` and an absent controller.
Every consumer asks for its position, so the asker's name is now recorded before a copied position is given (`ReadingGroups`). The group counts as reading once one of those names is a consumer of the stream: it has fetched or committed, or is declared.
A position is withdrawn only by a node that has just heard from the controller.

**Not taken.** Counting every group whose position is asked for: a look by a tool would bring back [feeds-9](bug-feeds-9-deleted-position-stays.md). Keeping the askers in memory: a new coordinator wouldn't know them.
A mark on the stored offsets needs no controller, but can't be written while the group rebalances.

**Tests.** `ImportFaultsTest.aGroupThatHasJoinedByAPatternKeepsItsPositionToo` and `soDoesOneWhoseConsumerAssignsItselfPartitions`.

**Cost.** A new table. While the controller is away, a group that has yet to read an unpromoted import waits for its copied position. A tool that asks under a consumer's name counts as that consumer.
A deletion in the moment between a new consumer's question and the record of its first fetch counts as having come before it started.
