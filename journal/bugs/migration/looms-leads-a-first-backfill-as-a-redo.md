# A second migration's first backfill, begun as a redo, went on lending the quarantine key

**Found by** the tester of the main job (a model), by reading.

**How it showed.** With `--redo-mismatched` on its first backfill, a quarantine key that the old generation had first used after `readers` was still lent to the reader library. That would open values which the new policy gives to someone erased.

**Cause.** Only the ordinary branch of `Steps.backfill` noted that the key's events may be attributed.

**Fix.** Whatever leaves the stage `MARKED` notes it. There is no cost.

**Test.** `AmendmentTest.norOneThatIsFirstUsedBeforeABackfillThatBeginsAsARedo`.
