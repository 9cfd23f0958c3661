# kafka-14: committed offsets could expire

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** An offset committed with a retention time, as Sarama can, was gone after the next sweep.

**Cause.** The client's time overrode the coordinator's setting.

**Fix.** It is dropped from each commit, and from offsets that are already stored when their shard is loaded.

**Test.** `CoordinatorInputTest.aLoadedRecordHasNothingOfItsWritersClockOrImages` covers loading. No test waits the ten minutes for a sweep.

**Cost.** Nothing that was measured.
