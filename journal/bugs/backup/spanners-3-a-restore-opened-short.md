# spanners-3 and wedges-3: a restore succeeded without some of the backup's events

**Found by** the tester of the operator's tools, and the tester who followed its leads (both models).

**How it showed.** A partition was emptied again while `partition restore` loaded it, and opened with 692 of 800 events (spanners-3). A drill's partition was recovered from a replica that had lagged, and the takeover that followed had 108 of 600 (wedges-3). Both commands reported success.

**Cause.** A restore took each acknowledged chunk as loaded for good. Any chunk could be the first of an empty log, and nothing looked at the logs again before they opened.

**Fix.** Only the chunk at the backup's start may begin a log. And a log loses acknowledged entries only to a recovery or a fresh restore, each of which first raises its number of recovery. So a run learns those numbers before its first chunk, and nothing opens unless they are unchanged. A drill keeps them, and the fence and each later step of a takeover compare them again. A second run loads a recovered stream again. It refuses if events are missing and the stream has had a later policy attached, since the log would take them as sealed by that.

The design compared each log's end with the backup's. That needs every leader at each step, and misses the assignments and notes of deletion that follow the last chunk.

**Also fixed,** from the reports' leads:

- A run that skipped a stream opened it while another run was loading it.
- A late `restore/begin-partition` closed a partition that had been opened since its survey.
- `--give-up` reported success for a partition that was lost again, and left it with no leader. It now restarts it empty.
- An import's later loads could begin an emptied log. Nobody has made that happen, so it has no test of its own.

**What 0.6.0 stored.** Its drills kept no numbers, so any recovered stream is loaded again. A restore that ended short shows only against its backup: compare `stream stats` with a drill's.

**Test.** `InterruptedRestoreTest`.

**Cost.** After a recovery that lost nothing, the restore must still be run again.
