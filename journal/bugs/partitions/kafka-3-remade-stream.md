# kafka-3: running consumers missed the first events of a stream that was made again

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A consumer at offset 10 waited on the new, empty stream, and then got its events from 10 on.

**Cause.** A fetch names only a topic and an offset, and the new stream used the old one's offsets again.

**A first fix that fell short.** A consumer past the end of an empty partition is told that it is out of range, unless the stream is an import, is being restored or was, or is the cluster's own.
That stays. But one that didn't fetch until the new log had passed its offset noticed nothing. The recorded history's `desk` run showed that for 2 streams in one run and 13 in another.

**Fix.** A deletion stops appends, reads every partition's end, and records the furthest under the stream's name. A new stream of that name puts each partition's first event there.
The log starts at that offset, so lags and samples are right, and a fetch below it reads from it, so that not even a consumer on `latest` is reset past an event.

**Not taken.** Remembering which consumers had read the old stream: many programs share one name, and a position may be kept outside the cluster.
Skipping 10^12 offsets at every deletion, as a takeover does, would need no reading of ends, but would pass what JavaScript counts exactly after a few hundred deletions. It is done only when a partition doesn't answer.

**Tests.** `SkippingTest`. Its test of a new stream that has more events than the old was an expected failure.

**Cost.** Unlike in Kafka, a stream that is made again doesn't begin at offset 0. Every deletion takes one more change of the metadata, and some seconds more while a log node is silent.
There is a new table of at most 1,000 rows, and a new command in a partition's log.

**Gaps in the fix** were found at once: [remade-1](remade-1-start-moved-under-a-commit.md), [remade-2](remade-2-owed-skip-forgotten.md), [remade-3](remade-3-two-silent-deletions.md), [remade-4](remade-4-reset-while-empty.md), [remade-6](remade-6-mark-called-the-change.md). Later came [pipes-6](pipes-6-remade-stream-served-too-soon.md) and [pipes-7](../kafka-protocol/pipes-7-hole-outlived-its-stream.md).
