# tallies-2: a late opening committed an aborted batch under another leader

**Found by** the fixer of transactions (a model), in the simulator.

**How it showed.** One transaction was committed, and the next aborted. The partition changed its leader, which then got a repeat of the first one's opening, and a batch of the second. That batch was served.

**Cause.** Only the node that was sent a transaction's end refused to open it again.

**Fix.** Every replica of a partition notes the ends that it applies.

**Test.** `DelayedRequestsTest.aLeaderThatWasSentNoEndDoesNotOpenACommittedTransactionAgain`.

**Cost.** A follower updates one map for each end.
