# storm-24: a leader whose clock was behind refused events that were stamped rightly

**Found by** the simulation, in `system` seed 1 at 9eeb06aa.

**How it showed.** A leader's clock was 100 minutes behind. An append to a stream with retention got `INVALID_TIMESTAMP`, which producers take as final.

**Cause.** The refusal of events that are stamped over an hour ahead went by the leader's own clock. The first guess was that the check's timestamp was wrong, but the nodes' agreed time was right.

**Fix.** An event must be that far ahead of the agreed time too. A node that heard no other's clock still had only its own, which was [embers-1](../cluster/embers-1-slow-clock-after-a-cut.md).

**Test.** `UpkeepTest.aLeaderWhoseClockIsBehindRefusesNoEventThatIsStampedRightly`.

**Cost.** None.
