# folds-5: kafkajs's retry failed once a pass had covered its batch

**Found by** the tester of compaction (a model).

**How it showed.** The answer to two records of one key was delayed, and a pass ran before the retry. `send` failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`, though the batch was stored.

**Cause.** kafkajs may give a sequence to other events, so its repeats are compared with the log, which the pass had changed.

**Fix.** Before a pass covers such a producer's last batch, the leader notes a keyed hash of it in memory. Taking a gap for a match would acknowledge other events and lose them, and delaying the pass would break the greatest lag.

**Test.** `CompactionTest.kafkajssRetryIsToldFromOtherEventsThoughAPassHasCoveredItsBatch`.

**Cost.** A pass reads one more batch for each such producer. If the leader changes, loses its lease, or someone in the batch is erased between the pass and the retry, the error is still final: a stored hash would outlive erasures.

**Expected to fail.** `CompactionTest.kafkajssRetryOfACoveredBatchSucceedsUnderTheNextLeader`.
