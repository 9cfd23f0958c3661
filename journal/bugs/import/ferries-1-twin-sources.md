# ferries-1: `import-finish` asked the wrong one of two sources with one id

**Found by** the tester of moves from Kafka (a model).

**How it showed.** Two Kafkas had one cluster id. Once the second's topics were deleted, a person became `erased` while the first still served them.

**Cause.** A job was keyed by cluster id, so the second source passed for a new address of the first. It lacked the first's topics, which passed for their deletion.

**Fix.** `SourceJobs` gives a job a new address only if that shows its topics' ids. Otherwise the command begins a second job. `import-finish` trusts only the address at which the topic's id was seen, which a `Sighting` records.

**Test.** `SeveralSourcesTest.aSourceDoesNotSpeakForAnotherThatHasItsId`.

**Cost.** A new table. An import of 0.4.0 gets its sighting within seconds of the upgrade. If its topic was deleted before that, it needs a write-off.

**Not covered.** Copies that 0.4.0 wrongly cleared left no row. A source that was cloned with its disks has the same topic ids too, and passes for a new address.
