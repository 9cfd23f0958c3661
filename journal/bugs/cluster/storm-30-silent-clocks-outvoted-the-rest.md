# storm-30: after all clocks were set forward, a kept purpose was erased early

**Found by** the simulation, in `purpose` seed 707000023 at 219e8694.

**How it showed.** Every clock went 25 hours ahead as three nodes stopped. Someone was erased 6 s later, and what was to be kept of them for a day was gone in 13 s.

**Cause.** A request is dated by the median of its node's clock and four others. A node that disagrees with that median asked them again first. But a silent node's last reading counts for 30 s, so three of those outvoted
the two clocks that ran. The request got the old date, and its keep ended early by the size of the jump.

**Fix.** A node that disagrees now counts only the clocks that answer again, and asks further nodes if too few do. A compaction pass takes its time in the same way.

**Test.** `KeptPurposesTest.theLastReadingsOfSilentNodesBringNoDateForward`.

**Cost.** A node whose own clock is wrong, and that hears no two others, waits 2 s before it goes by their last readings.
We first had it refuse then, but a test rightly wants its erasures to go on. So a node that hears nobody at all after such a jump still uses the old date: it can't tell that from a jump of its own clock.
