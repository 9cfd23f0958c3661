# storm-32: a takeover was refused at its end (open)

**Found by** the simulation. At f7032a39, `testing/scenarios/run system 909002675 1` repeats it.

**Likely cause,** unconfirmed: a repeated `COMPLETE` overlaps the first, which deletes the `Restoring` row, so `Drills.mark` refuses. See [the seeds](../../seeds-before-0.4.0.md).
