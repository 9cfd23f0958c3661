# brims-2: an erasure could be made after its sender had given up

**Found by** the fixer of [heaps-3](../keeper/heaps-3-repeated-lists-stop-appends.md) (a model), by reading, and then in simulation. It was not tried on real processes.

**How it showed.** Forty requests to erase reached one node together, and the senders of twenty left at once. At least one of those people was erased all the same.

**Cause.** A request's `RequestScope` follows its work, and is asked before each change. An erasure first asks the key shards for its ids' other forms, and `ShardQueue` puts several callers in one question. All of them then went on in the scope of whichever had sent it, or in none. By the same token, one whose sender was waiting could be refused for another's leaving.

**Fix.** A question is sent in no scope, and each caller gets its answer in its own.

**Test.** `AbandonedErasureTest.requestsThatShareAQuestionToAShardEachAnswerToTheirOwnSender`, which failed before the fix.

**Cost.** None.
