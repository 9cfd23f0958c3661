# storm-30: after all clocks were set forward, a kept purpose was erased early

**Found by** the simulation, in `purpose` seed 707000023 at 219e8694.

**How it showed.** Every clock went 25 hours ahead as three nodes stopped. Someone was erased 6 s later, and what was to be kept of them for a day was gone in 13 s.

**Cause.** A request is dated by the median of its node's clock and four others. A node that disagrees with that median asked them again first. But a silent node's last reading counts for 30 s, so three of those outvoted
the two clocks that ran. The request got the old date, and its keep ended early by the size of the jump.

**Fix.** A node that disagrees now counts only the clocks that answer again, and asks further nodes if too few do. After 2 s with too few it refuses, retriably. A compaction pass takes its time in the same way.

**Test.** `KeptPurposesTest.theLastReadingsOfSilentNodesBringNoDateForward`.

**Cost.** A node whose own clock is wrong must reach two others to take an erasure or begin a pass.
