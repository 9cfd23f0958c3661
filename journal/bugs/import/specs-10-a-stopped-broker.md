# specs-10: people became `erased` while a source's stopped broker had their plaintext

**Found by** the reader of other projects' sources (a model). The manual admitted it.

**How it showed.** One of a topic's two brokers was down when the topic was deleted. `import-finish` succeeded, and a receipt named no write-off, though that broker's segment had the person's name.

**Cause.** It asked only the brokers that the source lists, which leaves out fenced ones.

**Fix.** The topic's sighting keeps every broker that has been seen with a replica: every 5 s, and at promotion. Each must answer, and so must every registered broker where the source can list them, which is from Kafka 4.0. A takeover keeps all sightings. With neither list, only a write-off is left.
The first list alone would miss a broker that went down before the import. The second alone would miss older sources, and a broker that was unregistered.

**Tests.** `SourceDeletionTest.norDoesOneThatIsDown` failed without the fix. `SourceDisksTest`.

**Cost.** An optional member in a row. A broker that was retired during the import needs a write-off. Before Kafka 4.0, a broker that lost its replica while it was down, before the import, is still unknown.

**Fix in 0.7.0.** Two gaps were left. A live broker keeps the files for `log.segment.delete.delay.ms`, and reports none meanwhile. `Finisher` now waits that long from first finding the topic gone, and then asks every broker again. The time is kept in memory, so a restart only begins the wait again. And a source from before Kafka 4.0 needs a write-off, since nothing shows its stopped brokers.

**Tests.** `SourceDeletionTest.theSourceStaysListedUntilItsBrokerHasRemovedTheFiles` looks at the broker's disk. `SourceDisksTest` demanded success before Kafka 4.0, and now demands the refusal.

**Cost.** A minute for `import-finish`, by default, and one more right at the source.
