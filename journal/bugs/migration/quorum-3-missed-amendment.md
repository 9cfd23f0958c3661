# quorum-3: a partition that missed one of two amendments destroyed a living person's values

**Found by** the tester of the core (a model).

**How it showed.** Some partitions had no leader while one amendment gave a field to the seller, the buyer was erased, and a second amendment followed. In those partitions the seller's field was null for good.

**Cause.** A partition attaches only the newest policy. That carried how far the version before it had scrubbed, and the partition repeated its own older version's scrub that far. Two earlier fixes, of catching up and of [core-4](core-4-scrubs-under-two-versions.md), met here.

**Fix.** The controller keeps that position for every amended version, and a partition takes the one for the version that it really had.

**Test.** `CatchUpTest.itRepeatsOnlyItsOwnPolicysScrubsWhenItHasMissedAnAmendment`.

**Cost.** A number for each amendment in the table of policies.
