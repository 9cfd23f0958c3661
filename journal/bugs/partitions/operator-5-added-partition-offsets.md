# operator-5: a partition that was added after the images gave out its offsets again

**Found by** the tester of the operator's tools (a model).

**How it showed.** A stream gained a partition after the log nodes were imaged. Once the images were put back, that partition began again at 0, and a consumer missed five new events.

**Cause.** A partition skipped only for the recoveries that its own terms counted, and one that is founded again has none.

**Fix.** The restored controller takes the keepers' newer metadata, so it knows which partitions and streams the images lack. It marks their streams with `LostOffsets`, 32 multiples further each time, since a lost partition's own recoveries can't be counted. A takeover's side is registry-16.

**Test.** `RestoredTogetherTest.aPartitionThatWasAddedSinceGivesOutNoOffsetAgain` and `suchAPartitionSkipsFurtherEachTimeThatTheImagesArePutBack`.

**Cost.** The stream's other empty partitions skip too.

A stream that is made again after a takeover begins at 0. It has a new topic id, as any stream that is deleted and made again has.
