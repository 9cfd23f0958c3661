# connectors-14: promotion passed while some groups' coordinator was down

**Found by** the tester of connectors and imports (a model).

**How it showed.** Two groups of four had no position afterwards.

**Cause.** Kafka lists the groups of the brokers that are up, with no error for the rest.

**Fix.** As for [connectors-3](connectors-3-hidden-groups.md): every partition of `__consumer_offsets` must have a leader.

**Test.** `SourceTopicTest.theListOfGroupsIsDoubtedWithoutEveryCoordinatorOrTheRightToSeeAll`.

**Cost.** See connectors-3.
