# sifters-5: an export that resumes after `quarantine assign` lacks the assigned event

**Found by** the tester of the fixes to searches, sweeps and exports (a model).

**How it shows.** An export was killed after it had passed a quarantined event, which was then assigned to her. Run again, it exited with 0 and her file lacked it. It did say that one event can't be attributed. 0.6.0 has it too.

**Cause.** An export's marks have nothing of assignments, so `ExportFolder.pass` resumes past the event.

**The bug is still open.** Proposed: start again if it had passed an unattributed event and a stream's assignments have changed.

**Test.** `testing/bugs/erasure/sifters-5.py` is expected to fail.
