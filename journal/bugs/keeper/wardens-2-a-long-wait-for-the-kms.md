# wardens-2: a keeper that had waited long for its KMS never started

**Found by** the tester of security (a model), by reading.

**How it showed.** In the simulator, a keeper restarted while its KMS was down for a week. When the KMS came back, the keeper neither started nor logged anything more. A restart would have mended it, and nothing was lost.

**Cause and fix.** Each round of tries forwarded its future to the one before, 15 s apart. Success then completed tens of thousands of them by recursion, and the stack's overflow was swallowed by a future. All rounds now complete the same one.

**Test.** `WrappedSharesTest.aKeeperThatHasWaitedAWeekForItsWrapperStillStarts`.

**Cost.** None.
