# disks-9: one busy partition stopped the patrol of all others

**Found by** the tester of disks (a model).

**How it showed.** Damage in a quiet partition stayed unfound while another took 6 MB/s.

**Cause.** A turn ended only at the log's end, which ran away.

**Fix.** A round ends where the log did when it began, and a turn after 32 MiB.

**Test.** `SegmentLogTest.aRoundOfReadingBackEndsThoughTheLogKeepsGrowing`.

**Cost.** None.
