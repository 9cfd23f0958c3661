# skips-1: a restoration allowed for only 32 skips

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) in the simulator.

**How it showed.** Log nodes were put back to images from before a stream was made. The stream was to go on from 32 times 10^12, though it had begun above that after two takeovers, or a recovery with a high number had taken it further.

**Cause.** `Restoration` added a fixed slack. The deletion of a silent stream had its own, better bound.

**Fix.** Both use `LostOffsets.eraPast`, which counts where the stream began, its recoveries' numbers and the old disks that the witnesses have met. The ledger's note of the furthest skip was weighed, but the controller mends its metadata before anything can read the ledger.

A takeover goes by that note, plus the slack. So it falls short only if a partition skipped over 32 times at once, and every log node was lost before the keepers heard of it, which takes half a second. That was not changed.

**Test.** `RestoredControllerTest.aStreamThatTheImagesLackGoesOnPastAllThatItMayHaveSkipped`.

**Cost.** A few more unused offsets.

## The takeover, in 0.7.0

**Fix.** Recoveries, restorations and namesakes can all skip far, so the rule is at the append. One that would enter an era 16 or more past what its node has had the keepers note waits for that note, as a new leader's first append waits for its own. Having `partition recover` write the note was weighed, but would cover only one of the three.

**Test.** `FarSkipTest`.

**Cost.** One write among the keepers, for each node, before such an append.
