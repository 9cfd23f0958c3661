# looms-3, looms-4: a range whose copy fails is sealed again, and every try stays on disk

**Found by** the tester of the migration (a model).

**How it shows.** With 25 Mbit/s between nodes, 1 MB of history that takes 105 MB sealed was not done after 220 s, and its tries took 2.5 GB (looms-3). With three short disks that were freed one after another, each filled with tries, and 0 of 48,000 events were sealed (looms-4). `migrate pause` and `resume` clear the tries.

**Cause.** If `RangeTransfer.spread` fails, `TaskRunner.seal` starts afresh under a new name. The old file is swept only once its range has a named one. An offer has a fixed 60 s, and ranges are cut by their compressed size.

**The bug is still open.** Proposed: `seal` keeps its claim and offers the same file again, and a repeated offer joins the running download. Deleting failed files would cure only looms-4.

**Test.** `testing/bugs/migration/looms-3.py` and `testing/bugs/migration/looms-4.py` are expected to fail. looms-3 takes 3 GB of disk, and looms-4 1.5 GB of memory.
