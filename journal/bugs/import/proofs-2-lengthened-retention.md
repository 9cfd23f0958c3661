# proofs-2: a retention that was lengthened at the source was ignored

**Found by** the tester of leads on takeovers and imports (a model).

**How it showed.** Every step succeeded, and the stream lost its 100 events 3 s after `import-finish`.

**Cause.** Promotion compared only compaction.

**Fix.** `Obstacles` is one list for the plan and both kinds of promotion. It has a stream that deletes sooner than its topic: by time, size, compaction, its lag or its tombstones' time.

**Test.** `PromotionObstaclesTest.aRetentionThatWasLengthenedAtTheSource`.

**Cost.** A retention that was shortened here on purpose needs `--without retention`.
