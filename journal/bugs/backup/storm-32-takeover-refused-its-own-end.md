# storm-32: a takeover was refused at its end

**Found by** the simulation, in `testing/scenarios/run system 909002675 1` at f7032a39. See [the seeds](../../seeds-before-0.4.0.md).

**How it showed.** The last step of a takeover said that the cluster was not being restored.

**Cause.** A repeated `COMPLETE` overlapped the first, which deleted the drill's mark. Only its first step asked whether the takeover was done.

**Fix.** It asks after any refusal, on fresh rows.

**Test.** `SuccessionTest.callsThatOverlapTheLastStepAllSucceed`.

**Cost.** None.
