# storm-28: a recovered partition had no leader after further faults

**Found by** the simulation, in `recovery` seeds 102000115 and 102000723 at e5e561b0. It has not been shown on real processes.

**How it showed.** A partition had been recovered, and still had one voter and two learners. After more faults, that voter was behind in one seed and unproven in the other. The partition still had no leader a minute after the faults ended, with `no-leader` and `disk-unvouched` raised.

**Cause.** Not traced. Both seeds pass at 6b37d682, but timings differ there, so that doesn't show that a later change caused it.

**Still open.** No code was tried, since it was found too late for a fix to be tested. Nor was it tried whether another `partition recover` ends it.

**Test.** `SimulationTest.aRecoveredPartitionFindsALeaderAfterFurtherFaults` runs the first seed, and is expected to fail. A change of timing can make it pass without a fix.
