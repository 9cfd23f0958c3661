# load-1: on busy cores a backup during a migration failed, and blamed a partition that was serving

**Found by** a tester under load (a model), on real processes, and in a recorded history.

**How it showed.** On two cores, with appends, replays and a backfill, `backup create` failed after two minutes with "Group … is not available". The cluster was healthy.

**Cause.** History is sealed on its way into a backup, by workers of low priority. A try had 10 s, and nothing kept a late one. So each retry sealed the same chunk afresh, beside its predecessors, until the command's minute of patience ran out.

**Fix.** A leader keeps one read for each backup, partition and offset, and a retry joins it (`PendingChunks`). After 4 s it answers that it is still at work. That reaches the command as a time-out, which this call gives for no other reason, and the backup asks again for as long as the partition has a leader. A chunk that takes 15 minutes fails the backup, as slow.

**Not taken.** Ending a chunk after 2 s of work. The time goes in queues and key look-ups as well as in sealing, so that would bound nothing, and it makes chunks small just when they cost most. Raising the work's priority would slow appends.

**Tests.** `SlowLeaderTest`.

**Cost.** Three timers a chunk. One that nobody fetches stays in memory for 30 s. Until every node has 0.4.0, retries join but the command still gives up after a minute without an answer.

**What the fix broke.** A run of 40 `system` seeds from 220000000 did not end. A chunk also waits while the key registry is out of reach, and the simulated operator, whose faults last as long as its backup, gives up only when the job sleeps. The job now sleeps between asks. A real backup waits up to 15 minutes for keys, and then names both causes.
