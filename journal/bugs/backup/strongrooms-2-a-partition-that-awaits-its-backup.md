# strongrooms-2, strongrooms-4, strongrooms-3: a partition that awaits its backup in mid-migration passes for an empty one

**Found by** the tester of the fixes to backups and restores (a model).

**How it shows.** Such a partition has lost every replica, and stays closed until the migration has ended and `partition restore` is run again. Meanwhile:

- `quarantine list` shows none of its events, and `quarantine destroy` takes their values unseen (strongrooms-2).
- `stream delete` passes a legal hold on one of its people (strongrooms-4).
- If the migration has a finding, no amendment is taken before the load, and no load before the migration's end (strongrooms-3).

**Cause.** Those two commands search only what the partitions have now. The amendment and the load each wait for the other.

**The bug is still open.** Proposed: refuse both commands while a partition awaits its load, as `RestoredPartition.requireNoneLoading` does. The third has no design yet.

**Test.** `testing/bugs/backup/strongrooms-2.py`, `testing/bugs/backup/strongrooms-4.py` and `testing/bugs/backup/strongrooms-3.py` are expected to fail.
