# owned-5: after a hold's release, retention by size deleted live events early

**Found by** the author of [live blocks](../../live-blocks.md) (a model), when a test of it passed at only one of three sizes. The test was left at that size.

**How it showed.** After a release, 600 and 935 live events went that the limit should have kept.

**Cause.** A partition forgot each spent copy of held events under 64 KiB, so its bytes counted as live.

**Fix.** It remembers them all, until their file goes. No replicated decision reads that list, only a leader's choice of what to propose, so replicas of two releases may differ in it.

**Test.** `HoldsTest.norDoTheyOnceTheyAreReleased`, now at four sizes with the same bound.

**Cost.** About 50 bytes of state for each such copy that is still in the log.
