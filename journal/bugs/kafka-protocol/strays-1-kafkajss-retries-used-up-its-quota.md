# strays-1: kafkajs's retries used up its quota

**Found by** a tester, who saw it once, and repeated by its fixer (both models).

**How it showed.** Four idempotent kafkajs producers with a time limit of 3 s shared 100 kB/s. Each had three events of 250 kB to send, which is 30 s of quota. After 120 s and 124 tries, two sends had returned.

**Cause.** `ChargedBatches` knew a repeat by its header. kafkajs draws new timestamps for each try, so each paid in full, and delayed the next past its time limit.

**Fix.** Such a producer's batch is known by its id, epoch and sequence, which the log never stores twice. It may give a refused batch's sequence to other events, so only as many bytes are discounted as were first paid for.

**Test.** `ChargedBatchesTest.soIsKafkajssThoughItHasNewTimestampsButOnlyForTheBytesThatItHasPaidFor`. With the fix, that run stored all twelve, once each, in 31 s and 35 tries.

**Cost.** Its repeats, which are compared with the log, cost it a sixteenth too.
