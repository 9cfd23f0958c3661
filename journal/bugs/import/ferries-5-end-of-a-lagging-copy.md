# ferries-5: a Streams job that moved while the import lagged lost state

**Found by** the tester of moves from Kafka (a model).

**How it showed.** The count after 500 was 101.

**Cause.** Its group had the source's positions, but its changelog seemed to end where the copy did.

**Fix.** Until promotion, `SourceEnds` asks the source for each end that a client wants. Java and librdkafka get that, and wait at the fetch. Other clients, and searches by a time that the copy hasn't reached, wait for the copy.
On a compacted stream every answer waits until the comparison has vouched for that end. So a reader that restores a table up to its end can't get past a missed tombstone, which narrows [tables-5](tables-5-the-watch-trusted-old-settings.md).

**Test.** `ImportedEndsTest`.

**Cost.** A round trip to the source for each such request. There is no answer while the source is silent, until `accept-positions --all`, nor for a table whose copy is far behind.

**What failed.** At first an import that had stopped for good gave no end at all, which `ImportTest` caught. It now gives its own.

Refusing until the copy has caught up might never end under live writes, and a cached end would repeat the bug.
