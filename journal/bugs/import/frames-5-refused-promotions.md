# frames-5: refused promotions raised a false `import-stalled`

**Found by** the tester of the fixes to groups and imports (a model). The fix of hunch-76 caused it.

**How it showed.** `stream promote` was repeated for 40 s while the source was still written. The alarm came up, though copying went on.

**Cause.** Each try closes the logs to the copiers for a moment, and a copier counted each such refusal as a failure.

**Fix.** It does not count one if a barrier has come or gone since the last. A mark that stays still raises the alarm.

**Test.** `ImportFaultsTest.promotionsThatAreRefusedOneAfterAnotherAreNoStall`.

**Cost.** None.
