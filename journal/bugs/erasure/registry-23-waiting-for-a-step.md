# registry-23: no alarm said that erasures waited for a migration's next step

**Found by** the reviewer of the key registry (a model).

**How it showed.** After `migrate readers`, an erasure stayed at `key-destroyed` with no alarm.

**Cause.** Any policy was taken to mean that a scrub would come.

**Fix.** The scrubber, which knows when it won't run, raises `erasure-blocked` with the step. The reasons in `erasure show` name it too.

**Test.** `ErasureTest.anAlarmNamesTheStepThatAnErasureWaitsFor`, in `features/migration`.

**Cost.** None.
