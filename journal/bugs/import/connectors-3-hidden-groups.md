# connectors-3: a group that the import might not describe lost its position

**Found by** the tester of connectors and imports (a model).

**How it showed.** Promotion passed, and the group skipped 400 events.

**Cause.** Kafka leaves such groups out of its list, unless the user has Describe on the cluster. The list was taken for whole.

**Fix.** `SourceTopic.doubtAboutGroups` checks that right before and after the last copy of positions. Without it, promotion needs `accept-positions --all`.

**Test.** `ImportFaultsTest.promotionIsRefusedWhileTheSourceMayBeHidingGroups`, and `SourceTopicTest.theListOfGroupsIsDoubtedWithoutEveryCoordinatorOrTheRightToSeeAll`.

**Cost.** The import's user needs Describe on the cluster and on `__consumer_offsets`.
