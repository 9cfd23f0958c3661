# embers-2: one slow clock made retention delete new events that had append times

**Found by** the tester of the core (a model), on real processes.

**How it showed.** A stream had `LogAppendTime` and seven days' retention, and one node's clock was 30 days behind. The 100 events that it acknowledged were deleted within a second.

**Cause.** The leader stamped by its own clock, and retention went by the agreed time.

**Fix.** The stamp is the later of the two. While there is [no agreed time](../cluster/embers-1-slow-clock-after-a-cut.md), the append must be sent again.

**Tests.** `AppendTimesTest`.

**Cost.** Appends to such a stream can wait for up to 5 s after a node's start. A fast clock still stamps late, which only keeps events for longer.
