# trails-11: a stream that was deleted under 0.2.0 has its offsets used again

**Found by** the fixer who tried the testers' leads (a model). **Open.**

**How it showed.** On real processes, a stream with five events was deleted under 0.2.0. After the upgrade, its namesake began at 0. A consumer that had kept its own position would skip events.

**Cause.** `UsedOffsets` began with 0.3.0. The audit trail has earlier deletions, but not how far the streams had got.

**Weighed, and not tried.** `EarlierActions` could note those names with an end of 10^12. A cluster on 0.4.0 has read its trail already, and would have to again. That wouldn't help a namesake that exists.

**Test.** `testing/bugs/run trails-11`, which is expected to fail.
