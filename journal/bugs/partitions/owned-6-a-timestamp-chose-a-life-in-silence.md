# owned-6, owned-11: a timestamp chose a life in silence

**Found by** the reviewer of admitted faults (a model), in the manual.

**How it showed.** A readmitted customer's event that was dated no later than her erasure was acknowledged, and stored without her values. Under `LogAppendTime` a replay of her erased values was stored readable. And a slow consumer could read the old notice after her return, and purge her new data.

**Cause.** Only time tells lives apart, and the append acted on it without a word.

**Fix.** `LateWrites` refuses such an event by default, and `readmit` waits for the consumers that are behind. [The design's page](../../events-dated-in-an-ended-life.md) has the options.

**Tests.** `LateWritesTest`, `UnstampedEventsTest.oneThatIsDatedInHerEndedLifeIsNotTakenThenEither` and `ReadmissionTest.itWaitsForAConsumerThatWouldPurgeHerNewLife`. Four tests send replays to see that no ended life comes back, and their policies now say `late_writes: drop`: the first of `ReadmissionTest`, `OddLiveBlocksTest`, the simulator's `lives` and the history `whole`.

**Cost.** A job that replays old plaintext stops until the policy says `late_writes: drop`. Under `LogAppendTime`, a batch with a readmitted person is decoded twice. `readmit` can take 8 s longer, or be refused.

**No fix** exists for a replay with a new timestamp, which equals her typing the value again.
