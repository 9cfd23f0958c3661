# final-4: transactions that had ended counted towards the limit

**Found by** the last tester of purposes and transactions (a model), in the first test of that limit.

**How it showed.** With 2,000 open in a shard, one was committed, and a new one was still refused with `POLICY_VIOLATION`, which clients don't retry.

**Cause.** The coordinator counted all that it had listed, and it unlists them only every half second.

**Fix.** It counts those that have not ended. A first try still spared any id that was listed, and the test then opened 2,001.

**Test.** `TransactionLimitsTest.aShardTakes2000OpenOnesAndAnotherAsSoonAsOneHasEnded`.

**Cost.** While a shard lists 2,000, each new transaction walks that list. It was not timed.
