# clients-5: a pattern missed a new stream for ten minutes

**Found by** the tester of stock clients (a model).

**How it showed.** After its coordinator's restart, a pattern subscription found a new stream only at the next refresh, and on `latest` lost its first events.

**Cause.** The coordinator stores the number of the image that it resolved a pattern against. Ours count from 0 in each process.

**Fix.** Stored numbers and times are zeroed when a shard is loaded, and patterns are resolved again every 10 s, which a new grant needs too. An image with a lower version, as after a recovery, is now shown to the coordinator as well.

**Test.** `CoordinatorInputTest.aLoadedRecordHasNothingOfItsWritersClockOrImages`.

**Cost.** Each group with a pattern matches it against the streams' names every 10 s.

**Rejected.** Numbering images by the metadata's version fails when a restore lowers that.
