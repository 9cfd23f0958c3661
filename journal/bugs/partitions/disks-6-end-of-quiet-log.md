# disks-6: the end of a quiet log could not be mended after a change of leader

**Found by** the tester of disks (a model).

**How it showed.** Readers waited until somebody appended.

**Cause.** Peers gave entries only up to the last command, and the file ended in a new term's first entry.

**Fix.** They give all that Raft has applied.

**Test.** `PatrolTest.theEndOfAQuietLogIsMendedAfterAChangeOfLeader`.

**Cost.** None.
