# ladders-7: `migrate run --again` was refused without a file

**Found by** the tester of upgrades (a model).

**How it showed.** The manual's step after an upgrade got "Give one stream its policy with --policy FILE".

**Cause.** `RunCommand` demanded a file with or without `--again`.

**Fix.** It sends the stream's stored text, which also keeps a version 1 policy at version 1.

**Test.** `MixedCommandsTest.theManualsStepAfterTheSwitchMigratesAgainWithThePresentPolicy`.

**Cost.** None.
