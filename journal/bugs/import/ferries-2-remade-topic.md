# ferries-2: a later topic with a deleted one's name was left behind

**Found by** the tester of moves from Kafka (a model).

**How it showed.** It got no stream and no alarm. Promotion succeeded, and the runbook deleted its only copy.

**Cause.** The job remembered taken topics by name, and promotion trusted the job.

**Fix.** The job keeps the topic's id, and follows a topic that has another. Promotion compares the two clusters, before the drain and again behind the barrier. It refuses any matching topic that the job was asked for and that has no stream. One that appears after promotion raises `topic-not-imported`.

**Test.** `RepeatedImportTest.aNewTopicIsFollowedThoughADeletedOneHadItsName`, and `ImportByPatternTest` for the refusal.

**Cost.** After deleting a stream on purpose, promotion needs a `!` for its topic.
