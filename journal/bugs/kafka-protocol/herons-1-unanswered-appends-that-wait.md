# herons-1, -2: unanswered appends that wait

**Found by** the tester of the fix for producers with `acks=0` (a model). That fix had brought both.

**herons-1.** One event with an unknown schema headed its partition's queue for ever, and none of another producer's 100 was stored. A refusal for a missing schema is the batch's own, so such a batch is now dropped 15 s after it came, with `appends-dropped`. `UnansweredAppendsTest.aBatchWhoseSchemaNeverComesDoesNotHoldUpOthersForEver` is the test. The metric of refused batches has a new cause for it, `schema`.

**herons-2 is still open.** The good events of a refused batch are stored behind those that overtook it: 71 times in 3,000 events, with no fault. 0.6.0 kept the order, and dropped them. In a table they are still dropped, and so is a whole batch with over 640 bad events. Proposed: drop the bad events in `Preparer`, in the batch's own turn. `testing/bugs/kafka-protocol/herons-2.py` is expected to fail.

**Leads, from reading.** An import's former leader may go on queueing such appends. On a stream with append times, a waiting event is stamped when it is tried again, and could so enter a readmitted person's new life.
