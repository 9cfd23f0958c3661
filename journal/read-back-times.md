# Keeping read-back times across a restart

**Problem.** Retirement needs every replica to have read each range file within six hours. The times are only in memory, so a restarted node first reads everything: by estimate, 10 minutes or more for 260 GB.

| how to know the time that the node was down | verdict |
|---|---|
| Wall time | It may jump back, and so pass off an old reading as new. No safety rule here rests on it. |
| A note in the machine's memory | Lost in a reboot, which is the case that matters. |
| The keepers' steady clocks | Built in `08685ff1`, and reverted. Each node saved one file every 15 s, of about 80 bytes a range. The gain was never timed at size. |
| **Keep no times, and read everything again** | Chosen. |

**Wrong guess.** We took damage done while a node was down to be like damage done to a running node since its last reading. But one event can stop every node and damage all their disks, and the saved times then [lost events](bugs/migration/hush-2-retired-on-readings-from-before-a-restart.md).
