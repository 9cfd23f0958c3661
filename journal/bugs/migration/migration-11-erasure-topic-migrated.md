# migration-11: the erasure topic could be migrated

**Found by** the reviewers of migration and of the registry (registry-19), both models.

**How it showed.** `migrate run shredlog-erasures` was accepted. No notice appeared afterwards, and nothing said so.

**Cause.** `Steps` never asked whether the stream is the cluster's own, and the publisher dropped its refusals.

**Fix.** Every step refuses such a stream. A publisher that fails for 30 s raises `erasure-topic-stalled`, which is also how a topic that an earlier release migrated is found. Nothing mends that topic.

**Test.** `AmendmentTest.theClustersOwnStreamsTakeNoPolicy`, and `ErasureTopicTest.aTopicThatCannotBeWrittenRaisesAnAlarm`.
