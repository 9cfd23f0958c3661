# pipes-1: after a second import, a Sarama group skipped the first events of an empty partition

**Found by** the tester of clients and connectors (a model).

**How it showed.** An import was deleted, made again and promoted. The empty partition's first events went to offset 10, and its start moved there. The group's copied position of 0 was then out of range.

**Cause.** A stream that is made again goes on past its namesake's offsets. An import's partitions keep the source's, but an empty one had nothing to show that.

**Fix.** The metadata says which partitions were imported (`imported-partitions`), and those never skip. Raising the position at OffsetFetch was rejected, since the start moves later, at the first append.

**Test.** `ImportTest.anEmptyPartitionOfASecondImportKeepsItsGroupsPositionInRange`.

**Cost.** One small row for each import, which stays.
