# proofs-12: promotion by name skipped the check of compaction

**Found by** the tester of leads on takeovers and imports (a model).

**How it showed.** A topic that had become a table was promoted into a stream with a week's retention, and lost its rows.

**Cause.** Only promotion by pattern checked features.

**Fix.** `Obstacles` is one list for the plan and both kinds of promotion. By name, a stream that keeps every event still needs no `--without compaction`: it loses nothing, and `--keep-all` asks for it.

**Test.** `PromotionObstaclesTest.aTopicThatBecameATable`.
