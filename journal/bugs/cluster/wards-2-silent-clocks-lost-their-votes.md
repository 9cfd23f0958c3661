# wards-2: with two nodes down, two wrong clocks of seven expired events

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** Two clocks were 100 days ahead, and two other nodes stopped. Within 45 s, partitions that keep 90 days had lost every event.

**Cause.** The time was the median of whichever clocks had been heard. Between forgetting two silent nodes and asking others, that was three.

**Fix.** A silent node keeps its seat on [the panel](wards-1-one-zone-decided-the-time.md), so the majority that is needed never shrinks.

**Test.** `AgreedTimeTest.norWhileAnotherZoneIsDown` and `noMinorityDoesWhicheverNodesStopOrStart`.

**Cost.** Retention and compaction wait while most nodes are down. After its start, a node dates nothing until most clocks agree to within five minutes.

**What failed.** At first a majority always had to agree to within five minutes. The simulation scatters most clocks by more, and erasures and passes were then refused for good. Now a vote of every seat counts as it is, and neither a pass nor an erasure that keeps nothing needs agreement.
