# lanterns-7: an interrupted `migrate run STREAM` stops after the backfill

**Found by** the tester of the console (a model).

**How it shows.** The guide says that it goes on. The stream stays at `backfill, done`, with its plaintext, and the command says nothing of that.

**Cause.** Only `migrate run --match` leaves its steps to the cluster, as a `ScheduledRun`.

**The bug is still open.** Proposed: schedule a single stream's run in the same way.

**Test.** `testing/bugs/cli/lanterns-7.py` is expected to fail.
