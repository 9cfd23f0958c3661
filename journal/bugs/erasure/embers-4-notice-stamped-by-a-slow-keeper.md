# embers-4: one keeper's slow clock had erasure notices deleted as they were written

**Found by** the tester of the core (a model), on real processes.

**How it showed.** The ledger's leader was a year behind. Five people were erased, and 15 s later the erasure topic had none of them.

**Cause.** A notice's timestamp was its request's, which that keeper had dated. The topic's retention goes by the agreed time.

**Fix.** The timestamp is no earlier than the start of the notice's day, which [goes by the agreed time](embers-3-notice-dated-by-a-slow-clock.md). `accepted_at` still shows the keeper's clock.

**Test.** `ErasureTopicTest.aKeeperWhoseClockIsBehindShortensNoNoticesLife`.

**Cost.** None.
