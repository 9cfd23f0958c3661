# folds-5: kafkajs's retry failed once a pass had covered its batch

**What users can meet.** A kafkajs send can fail though it is stored, if its answer was lost and a pass of compaction covers it before the retry. It fails if, before the retry, someone in it is erased, every replica restarts or loses the keepers, or the policy changes. Read the table before you send it again.

**Found by** the tester of compaction (a model).

**How it showed.** The answer to two records of one key was delayed, and a pass ran before the retry. `send` failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`, though the batch was stored.

**Cause.** kafkajs may give a sequence to other events, so its repeats are compared with the log, which the pass had changed.

**Fix.** Before a pass covers such a producer's last batch, the leader notes a keyed hash of it in memory. Taking a gap for a match would acknowledge other events and lose them, and delaying the pass would break the greatest lag.

At first only the leader had the hash, so the retry still failed under the next. Now it sends each to the other replicas' memory, with the batch's people, and a leader that has restarted asks them. The first version also kept a plaintext batch's hash after a policy was attached and its person erased.

**Tests.** `CompactionTest.kafkajssRetryIsToldFromOtherEventsThoughAPassHasCoveredItsBatch` and `kafkajssRetryOfACoveredBatchSucceedsUnderTheNextLeaders`.

**Cost.** A pass reads each such producer's last batch twice, and calls each replica.

**Still open.** The error is final if no replica has the hash any more: all have restarted or lost their lease, a policy was attached, or someone in the batch was erased. After an erasure no fix is possible: the retry must be acknowledged, and a batch that differs only in the covered record's erased value must not be, so whatever tells them apart tests a guess at that value. For restarts the hash would have to be stored under the keys of all the batch's people, and scrubbed where the stream is plaintext. That was not tried.

It was wider than that. The tester of clients and connectors (a model) saw the retry fail when someone in the batch had been erased *before the send*, once with clear keys and once with sealed ones. Nothing need happen between the tries but the pass. `BatchDigest` hashed the stored events, which are masked, and the retry was not. Now the retry is masked first. A later erasure still drops the hash, so it tests no guess. The test is `kafkajssRetryOfACoveredBatchSucceedsThoughSomeoneInItWasErasedBefore`.

`CompactionTest.kafkajssRetryOfACoveredBatchSucceedsAfterEveryReplicaHasRestarted` is expected to fail.
