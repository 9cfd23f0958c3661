# trial-1: a Connect cluster at the source failed the plan

**Found by** a model that moved a test estate of 23 topics by the manual. It was the first command.

**How it showed.** `migrate plan` said "Can't read the source (IllegalArgumentException)". Every import raised `import-stalled` with the same words, though it copied.
Groups that read at the source without committing went unnoticed meanwhile.

**Cause.** We describe every group that has members, and left out those whose answer was an `ApiException`. For a group of another protocol, such as Connect's workers, Kafka's client fails with an `IllegalArgumentException`. No test's source had one.

**Options.** Choosing groups by their listed protocol would miss one that changes between the list and the description.

**Fix.** That answer leaves the group out too. It costs nothing.

**Test.** `SourceTopicTest.aGroupOfConnectWorkersReadsNoTopic`.
