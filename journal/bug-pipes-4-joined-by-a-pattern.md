# pipes-4: a group that had moved to an import still lost its position

**Found by** the tester of clients and connectors (a model).

**How it showed.** A consumer with `group.protocol=consumer` and a `SubscriptionPattern` joined here, and committed nothing. Its old group was deleted at the source, its position went here too, and it skipped five events. So did one that uses `assign()`.

**Cause.** A group counted as moved only for the streams that its first heartbeat named, and only if the controller took the note.

**Fix.** The first fix also counted every stream that a member is assigned, which left `assign()` and an absent controller.
Now a client that is named after the group is recorded when it is given a copied position (`ReadingGroups`). The group counts as reading once that name is a consumer of the stream.
Notes wait in memory while the controller is away, and a position is withdrawn only by a node that has just heard from it.

**Tried and undone.** Counting an asker of any name that had read the stream: [frames-3](bug-frames-3-look-kept-a-position.md). Making it wait for its note: [frames-2](bug-frames-2-import-waited-for-the-controller.md).

**Tests.** `ImportFaultsTest.aGroupThatHasJoinedByAPatternKeepsItsPositionToo` and `soDoesOneWhoseConsumerAssignsItselfPartitions`.

**Cost.** A new table. A tool that asks under the group's own name counts as its consumer, if one of that name is declared or has read.

**Still open.** A consumer that uses `assign()` under any other name sends just what a tool and an unrelated reader of that name would send together: a fetch names no group. `ImportFaultsTest.evenIfItsClientIdSaysNothingOfItsGroup` is expected to fail.
By reading, a note is also lost if the group's coordinator stops while the controller is away.
