# salvors-6: importing large, compressible events runs small nodes out of memory

**Found by** the tester of the operator's tools (a model).

**How it shows.** A topic of nine partitions had zstd events of 8 or 30 MB, which fit a broker's default limits. Its import stopped all three nodes of 1,024 MB within 15 s, and two of them again after a restart. Nodes of 4,096 MB passed.

**Cause.** Kafka's client bounds a poll by compressed bytes and by a count, which is 16. The copier and each lane of the comparison poll at once, copy what comes several times, and keep those buffers.

**What we tried.**

- A deserializer weighs events, and refuses the next one once a poll is past 4 MiB. The client then returns what it has, and offers that event again. It logs each refusal as an error.
- A source's readers on one node take turns at events of over 4 MiB, and let go of their buffers afterwards.
- The client keeps a paused partition's last event, so after a large one the partition is assigned afresh.

On nodes of 1,024 MB that copied and compared 72 events of 8 MB, and 54 of 30 MB. Small events were no slower, in one run each. Two runs with 47 MB timed out on busy cores.

**Why it is open.** That changes how every import reads and repositions, where a mistake loses events. It had not been through the imports' fault tests or a tester, so it was left out. The crash loses nothing.

**Test.** `testing/bugs/import/salvors-6.py`, which is expected to fail.
