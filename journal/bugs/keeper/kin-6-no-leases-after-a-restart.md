# kin-6, wharves-6: restarted keepers give no leases until they have replayed their log

**Found by** the tester of whole people (a model).

**How it showed.** In the history `whole 7`, all four keepers were killed and started again, with 600,000 tombstones. The machine's load was about 200, and the run had a share of 16 cores. They were ready within 16 s, and had a leader 22 s later. For the 50 s until the run ended, it gave no lease and `keeper status` timed out. The run broke `N2 stuck`, and no other rule.

**What was tried.** The same disks served 17 s after a start. Six more kills of all four, with no clients and a load of about 100, each took 16 to 25 s. The same seed passed on a later build, at a lower load.

**Likely cause,** found by the tester of failures at scale (a model), as wharves-6. With 600,000 tombstones and a tenth of a core for each thread, the first append came 23 s after the election. `Snapshots.takeIfDue` leaves up to 16 MiB of log, and `LedgerMachine` refuses every call until it has applied that.

**The bug is still open.** Proposed: a snapshot of the ledger after 2 MiB, or an eighth of the last one. In a trial the first append came 1.2 s after the election. Its cost in a storm was not measured.

**Test.** `testing/bugs/keeper/wharves-6.py` is expected to fail. It needs six cores.
