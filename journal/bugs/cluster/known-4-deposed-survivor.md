# known-4: `cluster recover` dropped acknowledged metadata

**Found by** a search of the manual's limits (a model). promises-2 and storage-11 are duplicates.

**How it showed.** The survivor was a deposed leader that had logged deletions which were never committed. The recovery kept those, and dropped its successor's changes, which running nodes had.

**Cause.** Whether the survivor's image descended from the others' was guessed from its rows, and a deleted row leaves no trace.

**Fix.** The [lineage](known-1-restored-controller.md) says so exactly. The guess remains only until the switch to 0.3.0.

**Test.** `ControllerRecoveryTest.aDeposedSurvivorThatDeletedRowsDisplacesNoAcknowledgedChange`.

**Cost.** That of the lineage.
