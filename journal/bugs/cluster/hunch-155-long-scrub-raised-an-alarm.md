# hunch-155: a healthy scrub of over an hour raised `work-failing`

**Found by** a tester (a model), by reading. No scrub of an hour was run: `FailingWorkTest` showed that any try of that length raised the alarm, and a whole scrub was one try.

**Cause.** The alarm knew only when a try had begun. The search for misplaced values had the same fault, and the restart that the alarm advises would begin that again.

**Fix.** A try can count its steps, and the hour runs from the last. A scrub counts files, and a search counts answers.

**Test.** `FailingWorkTest.aLongTryRaisesNoneUntilAnHourAfterItsLastStep`, which fails if the steps are ignored.
