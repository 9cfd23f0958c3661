# connectors-1: the position of a Kafka Streams group was never copied

**Found by** the tester of connectors and imports (a model).

**How it showed.** A job with `group.protocol=streams` started again at 0.

**Cause.** Only consumer groups were listed.

**Fix.** Every group but share groups is listed, and asked for its offsets on the topic.

**Test.** `SourceTopicTest.groupsOfKafkaStreamsAreListedAndShareGroupsAreNot`.

**Cost.** A denied group of any kind, such as Kafka Connect's, now blocks promotion until it is accepted.
