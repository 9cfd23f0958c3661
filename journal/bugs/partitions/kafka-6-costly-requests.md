# kafka-6: one request within the limits stopped a node

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** An OffsetFetch that named a group 30,000 times, or an append of 700 lz4 batches that allowed 4 MiB blocks, ran the node out of memory.

**Cause.** Each repeat was answered, and each lz4 block reserved up to 255 times its size for good.

**Fix.** Repeated groups, topics and partitions are answered once. An append that names a partition twice is malformed, so a node's partitions bound its batches. A block that is small for its frame is measured first, by its lengths alone.

**Test.** `Lz4BlocksTest`, and `ListenerEdgesTest.whatARequestNamesTwiceCostsNothingMore`.

**Cost.** One more pass over the tokens of a block that is under an eighth of its frame's limit. It was not measured.

**Rejected.** A scratch block for each thread would hold 4 MiB on each.
