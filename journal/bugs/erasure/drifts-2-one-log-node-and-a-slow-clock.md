# drifts-2: with one log node, a slow clock still destroyed erasure notices just after a start

**Found by** the tester of the fixes to keys and clocks (a model), on real processes. It is the rest of [embers-3](embers-3-notice-dated-by-a-slow-clock.md).

**How it showed.** The only log node was 30 days behind, and reached its keepers 8 s after its start. Of 129 ids that it then erased, 33 could not be read on the erasure topic.

**Cause.** Such a node was let go by its own clock, on the guess that it must take appends without the keepers. But every append and erasure needs them.

**Fix.** It waits for the keepers' clocks, like any other.

**Test.** `AppendTimesTest.soDoThoseOfTheOnlyLogNode`.

**Cost.** That of embers-2 and embers-3, for one log node too.
