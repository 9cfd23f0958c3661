# trails-11: a stream that was deleted under 0.2.0 has its offsets used again

**Found by** the fixer who tried the testers' leads (a model). **Open for a stream that is made before the switch to 0.5.0.**

**How it showed.** On real processes, a stream with five events was deleted under 0.2.0. After the upgrade, its namesake began at 0. A consumer that had kept its own position would skip events.

**Cause.** `UsedOffsets` began with 0.3.0. The audit trail has earlier deletions, but not how far the streams had got.

**Fix.** At the switch to 0.5.0 the controller reads the trail once (`EarlierDeletions`). Each deleted name that has no row and is not in use gets an end of 5 × 10^11. An end of 10^12 would meet the first offsets of a takeover's streams.

**Test.** `EarlierDeletionsTest`.

**Cost.** One read of the trail in an upgraded cluster.

**Still open.** A namesake that is made before that read begins at 0, and its offsets can't be taken back. Holding every creation until the read would stop them for as long as an upgrade lasts, so that was not built. `testing/bugs/run trails-11` makes one as soon as the upgraded nodes are up, so it races that read and may pass. Holding the switch back, by a keeper that was down or stayed on 0.2.0, gave no verdict. On real processes the stream began at 5 × 10^11 in two runs. In a third, on a busy machine, it still began at 0 after 20 s, and whether the cluster had switched was not recorded.
