# disks-2: a sector that could not be read was never mended

**Found by** the tester of disks (a model).

**How it showed.** Readers waited at it, and the node could not start again.

**Cause.** Only a bad checksum counted as damage.

**Fix.** So does a failed read of a log, the journal, a snapshot or a framed file. A failure to open one does not, since a node that is out of file handles must drop nothing. After a failed read of a block, the one entry is read alone.

**Test.** `PatrolTest.aSectorThatCannotBeReadIsMendedAndStopsNoStart`.

**Cost.** None.
