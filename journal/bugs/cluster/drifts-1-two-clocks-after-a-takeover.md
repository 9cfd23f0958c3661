# drifts-1: after a takeover, one node down and one wrong clock stopped erasures

**Found by** the tester of the fixes to keys and clocks (a model), on real processes. The fix of [embers-1](embers-1-slow-clock-after-a-cut.md) caused it.

**How it showed.** One of three nodes was down, and another was restarted with its clock ten minutes behind. It refused every erasure, and appends to streams with append times.

**Cause.** A node asked only its own cluster's nodes the time. Borrowed keepers are not among those, so it had two clocks that disagreed.

**Fix.** It asks the keepers that it borrows too.

**Test.** `TakeoverTest.borrowedKeepersOutvoteAWrongClockWhileANodeIsDown`.

**Cost.** None.
