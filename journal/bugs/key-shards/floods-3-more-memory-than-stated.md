# floods-3: a node whose key shards are within their room takes up to 1.7 times its `memory_mb`

**Found by** the tester of load and size (a model).

**How it shows.** With 10 million people, nodes of 1,024 MB took 1,550 MB at rest and 1,750 at the peak. With 28 million, nodes of 4,096 MB took over 5,000, with no alarm.

**Cause.** The launcher gives the heap half of `memory_mb`, and `KeyService.roomForTables` gives the tables three quarters. `NodeMemoryTest` leaves the tables out.

**The bug is still open.** Proposed: one place divides the memory, and the tables get half. 4,096 MB then hold about 29 million people, and a node past that must still open.

**Test.** `testing/bugs/key-shards/floods-3.py` is expected to fail. It takes 6 GB of memory.
