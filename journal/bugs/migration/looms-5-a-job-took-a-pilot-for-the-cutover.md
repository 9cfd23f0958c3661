# looms-5: a job took a pilot for the whole cutover

**Found by** the tester of the main job (a model).

**How it showed.** After one consumer had been moved by hand, `migrate run --match --until cutover` exited with 0 and moved nobody.

**Cause.** `ScheduledRun` took the stage `MOVING` for the step's end. For the same reason a job could end before every node knew of its cutover.

**Fix.** No stage ends such a run. The driver moves everyone, waits until that is enforced, and then marks the run's row. A new driver repeats that. The mark lowers the row's last step, so the format is the same.

**Test.** `EstateRunTest.aJobUntilTheCutoverMovesWhomeverAPilotHasLeft`.

**Cost.** One more change of metadata for each stream.
