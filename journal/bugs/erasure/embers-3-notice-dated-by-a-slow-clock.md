# embers-3: just after a cut, one slow clock had erased people's ids expire at once

**Found by** the tester of the core (a model), on real processes.

**How it showed.** A node whose clock was 30 days behind was cut off for 33 s. The erasures that it took just afterwards were announced with `id: null` half a minute later.

**Cause.** That of [embers-1](../cluster/embers-1-slow-clock-after-a-cut.md). The node chose a day's key that had already expired.

**Fix.** The day goes by the agreed time. A node that has none, or whose own clock is far from it, asks the others first.
At first it asked only if it had none. A test then failed, in which every clock is set forward at once, so that what the node had last heard was out of date.

**Tests.** `ErasureTopicTest.aNodeWhoseClockIsBehindDatesItsNoticesByTheOthersThoughTheyHaveFallenSilent` and `soItDoesJustAfterItsStart`.

**Cost.** 100 ms for each erasure on such a node. One that hears no clock for 2 s answers 503.
