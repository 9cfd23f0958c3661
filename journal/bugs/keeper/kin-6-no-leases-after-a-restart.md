# kin-6: restarted keepers gave no leases for over a minute, once

**Found by** the tester of whole people (a model).

**How it showed.** In the history `whole 7`, all four keepers were killed and started again, with 600,000 tombstones. The machine's load was about 200, and the run had a share of 16 cores. They were ready within 16 s, and had a leader 22 s later. For the 50 s until the run ended, it gave no lease and `keeper status` timed out. The run broke `N2 stuck`, and no other rule.

**Cause.** Not known. Their logs say nothing, and no threads were dumped. They may only have been short of cores.

**What was tried.** The same disks served 17 s after a start. Six more kills of all four, with no clients and a load of about 100, each took 16 to 25 s. The same seed passed on a later build, at a lower load.

**Not fixed,** and no test shows it. If it happens again, dump the leader's threads.
