# Keeping read-back times across a restart

**Problem.** Retirement needs every replica to have read each range file within six hours. The times were only in memory, so a restarted node first read everything: by estimate, 10 minutes or more for 260 GB.

| how to know the time that the node was down | verdict |
|---|---|
| Wall time | It may jump back, and so pass off an old reading as new. No safety rule here rests on it. |
| A note in the machine's memory | Lost in a reboot, which is the case that matters. |
| **The keepers' steady clocks** | Chosen. Every node answers `clock.steady` already. The longest interval counts, since a keeper's clock may have stood still. If all keepers have restarted too, the node reads everything, as before. |

Only the last was built. While both streams exist, each node saves one file every 15 s, of about 80 bytes a range. Files made since the last save are read again.

**What it gives up.** Damage done while a node was down used to be found before retirement. Now it is like damage done to a running node since its last reading. The patrol ignores the saved times, so it still takes those files first, at its usual rate. A missing file is still noticed at once.

`ReadBackTimesTest` shows a restarted node ready with its background work held. The gain has not been timed at size.
