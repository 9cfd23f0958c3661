# disks-10: a node whose journal was deleted stayed sound

**Found by** the tester of disks (a model).

**How it showed.** After a crash and the loss of `journal/`, ten acknowledged events were gone.

**Cause.** No journal looked like one that had never been used.

**Fix.** The empty file `journal-used`, outside the folder, is made once the journal has a start. The logs' revisions could not serve: older releases leave them with no start, rightly.

**Test.** `JournalTest.aLogWhosePatchesAreOutOfReachIsInDoubt`.

**Cost.** One file.
