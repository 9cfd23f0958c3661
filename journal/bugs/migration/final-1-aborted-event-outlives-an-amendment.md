# final-1: an aborted event from before an amendment held up no erasure

**Found by** the last tester of purposes and transactions (a model), by reading which offset the search asks about, and then in the simulator.

**How it showed.** During a migration, a transaction wrote a courier's phone number, which the policy sealed under the buyer's key. An amendment gave it to the courier, history was sealed again, and then the transaction was aborted.
The courier became `erased`, while every disk had her number under a living key. No consumer could read it. Had the transaction been committed, her erasure would have waited for another migration.

**Cause.** Aborted events were searched only if the amendment mattered at offset 0. That offset is in history, which by then had the amended policy. Aborted events lie past the marker, and are never sealed again.
The search waits for an open transaction, so the backfill had time to win.

**Fix.** It asks about the marker's offset.

**Test.** `AmendmentTest.soDoThoseOfATransactionThatSpansItThoughItIsAborted`.

**Cost.** None but the search that was meant to run.

**A lagging replica.** `RemainsSearch` doesn't wait for a replica to apply the abort, so that one may answer "nothing found". But every replica must answer, and the leader that reported the abort has the same entries.
By reading, a miss needs that leader to lose the abort or its file between the two questions, while no other replica has applied it.
36 seeds had one replica miss the abort, and cut the power of none, one or both of the others up to 144 ms after it. None gave a false `erased`. That didn't close the window: see [admitted-3](../migration/admitted-3-replica-answered-before-the-abort.md).
