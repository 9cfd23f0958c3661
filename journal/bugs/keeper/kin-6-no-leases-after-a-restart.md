# kin-6, wharves-6: restarted keepers give no leases until they have replayed their log

**Found by** the tester of whole people (a model).

**How it showed.** In the history `whole 7`, all four keepers were killed and started again, with 600,000 tombstones. The machine's load was about 200, and the run had a share of 16 cores. They were ready within 16 s, and had a leader 22 s later. For the 50 s until the run ended, it gave no lease and `keeper status` timed out. The run broke `N2 stuck`, and no other rule.

**What was tried.** The same disks served 17 s after a start. Six more kills of all four, with no clients and a load of about 100, each took 16 to 25 s. The same seed passed on a later build, at a lower load.

**Cause,** found by the tester of failures at scale (a model), as wharves-6. With 600,000 tombstones and a tenth of a core for each thread, the first append came 23 s after the election. `Snapshots.takeIfDue` left up to 16 MiB of log, and `LedgerMachine` refuses every call until it has applied that.

**Fix.** The ledger takes a snapshot after 2 MiB of log, or an eighth of the last snapshot if that is more. A keeper that doesn't lead refuses a long list before it decodes it, so repeats no longer take turns with the replay.
A lease can't be given before the replay, since the log may hold a later `key-destroyed` or a takeover.

| the tester's script, with the keepers on three starved cores; one run each | a leader, s | the first append, s |
|---|---|---|
| Before | 27.5 | 54.6 |
| After | 24.0 | 25.2 |

**Tests.** Both in `LedgerReplayTest` fail without it.

**Cost.** Each byte of log leads to up to eight of snapshots, where it was one. In a profile of a storm of 200,000 UUIDs, writing them took about 0.2 of the four keepers' 8.6 CPU-seconds, off the ledger's loop. The log is kept from the snapshot before the last, so a keeper that has missed a storm is now more often sent a snapshot.
