# pipes-4: a group that had moved to an import by a pattern still lost its position

**Found by** the tester of clients and connectors (a model).

**How it showed.** A consumer with `group.protocol=consumer` and a `SubscriptionPattern` joined here, and committed nothing. Its old group was deleted at the source, its position went here too, and it skipped five events.

**Cause.** A group counted as joined only for the streams that its first heartbeat named.

**Fix.** It also counts for every stream that a member is assigned. A consumer that uses `assign()` can't be told from a tool that looks at its position, and the manual says so.

**Test.** `ImportFaultsTest.aGroupThatHasJoinedByAPatternKeepsItsPositionToo`.

**Cost.** None.

**Still open.** A consumer that uses `assign()`, and has committed nothing here, loses its position when its group is deleted or expires at the source. Counting every group whose position is asked for would keep positions that the source has rightly dropped, so it was not tried. `ImportFaultsTest.soDoesOneWhoseConsumerAssignsItselfPartitions` is expected to fail.
By reading, a group also loses it if the controller is away when its joining is noted.
