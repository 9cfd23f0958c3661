# pipes-4: a group that had moved to an import still lost its position

**Found by** the tester of clients and connectors (a model).

**How it showed.** A consumer with `group.protocol=consumer` and a `SubscriptionPattern` joined here, and committed nothing. Its old group was deleted at the source, its position went here too, and it skipped five events. So did one that uses `assign()`.

**Cause.** The import guessed whether a position that had gone at the source was tidied away or deleted for a replay. Either guess can skip events.

**Tried and undone.**

- Counting a group as reading if an asker of any name had read the stream: [frames-3](frames-3-look-kept-a-position.md).
- Making the asker wait for that note: [frames-2](frames-2-import-waited-for-the-controller.md).
- Counting only an asker that is named after the group, as 0.3.0 did. A consumer that uses `assign()` under another name sends just what a tool and an unrelated reader would send together.

**Fix.** No position is withdrawn. The group is in doubt, as a denied one is, until it is accepted or deleted here. Each pass works the doubt out afresh.
A group that has had members on the stream here is exempt. Each pass reads that from the group's shard, so the hooks in the coordinator and the queue of unsaved notes are gone, and a lost note only makes the group wait.
The exemption, and an acceptance by name, end when the group commits at the source again.

**Tests.** `ImportFaultsTest.oneThatOnlyAskedForItsPositionWaitsEachTimeThatTheSourceDropsIt` and `aPositionThatIsDeletedAtTheSourceHoldsPromotionUpUntilItIsDeletedHereToo`.

**Cost.** A group that expires at the source holds promotion up until an operator decides.
