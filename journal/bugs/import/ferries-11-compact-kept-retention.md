# ferries-11: the advice about compaction left a table that lost its rows

**Found by** the tester of moves from Kafka (a model).

**How it showed.** After `stream alter --compact`, promotion passed. The stream was `compact,delete`, and deleted rows that were 8 days old.

**Cause.** The command kept the stream's retention, and promotion took any policy with `compact` in it.

**Fix.** `--compact` alone means only compaction, as on `stream create`, and the command says so before it asks. Promotion compares retention, as for [proofs-2](proofs-2-lengthened-retention.md).

**Test.** `PromotionObstaclesTest.aTopicThatBecameATable`.
