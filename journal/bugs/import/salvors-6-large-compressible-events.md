# salvors-6: importing large, compressible events ran small nodes out of memory

**Found by** the tester of the operator's tools (a model).

**How it showed.** A topic of nine partitions had zstd events of 8 or 30 MB, which fit a broker's default limits. Its import stopped all three nodes of 1,024 MB within 15 s, and two of them again after a restart. Nodes of 4,096 MB passed.

**Cause.** Kafka's client bounds a poll by compressed bytes and by a count, which is 16. The copier and each lane of the comparison poll at once, copy what comes several times, and keep those buffers.

**Fix.**

- A deserializer weighs events, and refuses the next one once a poll is past 4 MiB. The client then returns what it has, and offers that event again. It logs each refusal as an error, so nodes silence that class.
- A source's readers on one node take turns at events of over 8 MiB or so, and let go of their buffers afterwards.
- The client keeps a paused partition's last event, so after a large one the partition is assigned afresh.

This was first tried for 0.5.0, and left out for want of testing. It then copied 72 events of 8 MB and 54 of 30 MB, and two runs with 47 MB timed out on busy cores. As built for 0.6.0, three nodes of 1,024 MB on four busy cores copied and compared 54 events of 30 MB in 65 s.

**Test.** `SourceTopicTest.veryLargeOnesAreReadOneAtATimeAndNoneIsSkipped`, for a large key, value and header.

**Cost.** Large events of one source are copied and compared one at a time on each node. Sources don't share their turns, so several such sources at once still need more memory.

**That part is still open.** Four sources with events of 30 MB stop a node of 1,024 MB. Proposed: one turn for the whole node. `testing/bugs/import/salvors-6.py` is expected to fail.
