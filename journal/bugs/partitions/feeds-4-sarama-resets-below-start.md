# feeds-4: a filtered Sarama consumer skipped wanted events after retention

**Found by** the tester of clients and connectors (a model).

**How it showed.** It had kept up, and what it had passed was deleted. After a restart it began at the end, with no error.

**Cause.** Sarama compares its commit with the earliest offset, and resets without trying a fetch. Only fetches had been taught to pass over deleted events of other types.

**Fix.** A filtered consumer is told, as the earliest offset, the lowest from which none of its events was deleted. Moving its commit at OffsetFetch was the other way, but that would have missed positions that are kept outside the cluster.

**Test.** `SkippingTest.theEarliestOffsetThatItIsToldIsOneFromWhichItMissesNothing`.

**Cost.** Such a consumer's own measure of its lag can count deleted offsets.
