# buckets-9: the lag was wrong for a commit inside a takeover's gap

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** A group had read past the backup. With 10 and then 50 new events, `shredlog_group_lag` said 999,999,999,960 and then 0.

**Cause.** The distance was taken modulo 10^12, which is right only from an offset that the log has. `consumer lag` didn't even do that.

**Fix.** A leader finds where each gap ends by reading there once, and gives that in its statistics as `resumed_at`. A position inside a gap counts from there. `consumer lag` counts events: see [panels-7](panels-7-aborted-offsets-were-lag.md).

**Test.** `CommittedLagTest.offsetsThatARecoverySkippedAreNoLag`.

**Cost.** One small read for each gap after a node starts.
