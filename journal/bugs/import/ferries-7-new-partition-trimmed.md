# ferries-7: a new partition's first events were skipped

**Found by** the tester of moves from Kafka (a model).

**How it showed.** A partition was added during a migration, and trimmed before that ended. 110 of 210 events came over, and promotion succeeded.

**Cause.** A new partition began wherever the source then started.

**Fix.** It begins at 0, so the copier sees the loss and stops the import.

**Test.** `PromotionObstaclesTest.aPartitionThatWasTrimmedBeforeItCouldBeFollowed`.

**Not covered.** A partition that 0.4.0 began late can't be told from an original one.
