# wharves-1: a list of 200,000 erasures takes 22 to 40 s in mid-backfill on four cores

**Found by** the tester of failures at scale (a model).

**How it shows.** The aim is 20 s. Two thirds of the time pass before anybody is erased: the command reads its list, and previews it in ten parts.

**Cause.** The cores are full, and the search for other forms has the backfill's priority. With no backfill one run still took 21.9 s.

**The bug is still open.** Proposed: search at the priority of serving, and let a preview skip the search under `--other-forms skip`. A trial of the two took 25.6 s against 40.2 with that option. Look-ups on the bulk lane, and more inspections at once, gained nothing.

**Test.** `testing/bugs/erasure/wharves-1.py` is expected to fail. It needs four free cores, and its verdict depends on the host's speed.
