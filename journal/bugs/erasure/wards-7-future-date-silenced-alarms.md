# wards-7: one keeper's clock silenced `erasure-delayed`

**Found by** the tester of clocks and grants (a model).

**How it showed.** The leading keeper's clock was 30 days ahead when it accepted an erasure. That then waited with no alarm, and a metric of 0.

**Cause.** The alarms and the metric compared that keeper's date with another node's clock.

**Fix.** They count from the earlier of that date and the agreed time that the request carries, to the agreed time now.

**Test.** `KeeperAlarmsTest.soDoesOneThatAKeeperDatedInTheFuture`.

**Cost.** None.
