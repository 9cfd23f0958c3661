# sifters-5: an export that resumes after `quarantine assign` lacks the assigned event

**Found by** the tester of the fixes to searches, sweeps and exports (a model).

**How it shows.** An export was killed after it had passed a quarantined event, which was then assigned to her. Run again, it exited with 0 and her file lacked it. It did say that one event can't be attributed. 0.6.0 has it too.

**Cause.** An export's marks have nothing of assignments, so `ExportFolder.pass` resumes past the event.

**Fix.** A stream's mark has its count of assignments, which rises before an assignment is confirmed. So an export starts again after one, whether it was stopped or not. Starting again whenever a stopped export had met an unattributed event would need no count, but an export of a stream with a quarantine could then never resume.

A schema that is added or a key that is recovered meanwhile doesn't change the mark. The export counts such events as not searched.

**Cost.** A long export doesn't end while someone goes on assigning events.

**Tests.** `QuarantineTest.anAssignmentVoidsWhatAnUnfinishedExportHasRead`, and `ExportFolderTest` for what follows a new mark.
