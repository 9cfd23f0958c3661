# masons-2: a takeover forgot an import by pattern

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a takeover, `stream import --match '*'` made plaintext streams of topics that an earlier `!` and `--policies` had kept out. If the import was resumed by name, a later topic raised no alarm, and promotion left it behind.

**Cause.** A takeover took a job from the old metadata only through a promoted import.

**Fix.** It takes every job that has a stream here, with its login. A topic whose stream was lost keeps that stream's policy.

**Test.** `SavedImportsTest.aJobOfWhichNothingIsPromotedComesBackWithItsLoginAndPolicies`.

**Cost.** The job takes new topics before its imports are resumed. One with no stream in the backup ends, like one whose streams are all deleted, so its command must be given whole again.

**Still open.** Such a job could be kept by making its lost topics due, but then nothing could end it if its source were lost too. That was not built. `SavedImportsTest.soDoesOneThatHasNoStreamInTheBackup` is expected to fail.
