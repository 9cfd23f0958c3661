# hunch-200: the manual's inventory could not hold its 45 million people

**Found by** a checker of the manual (a model), by reading.

**How it showed.** The example has three key-shard nodes with the default `memory_mb` of 4,096, so each holds everyone. Their tables would take 3,134 MB, by the size of one shard's. Erasures and new people are refused at 3,072. No cluster of that size was started.

**Cause.** The fix for [stress-7](../key-shards/stress-7-room-on-nodes.md) set that limit, and the example was not checked against it.

**Fix.** The example gives those nodes 8,192, and the page on memory says what 45 million people need. `cluster init` does not raise the default, since it can't know what memory the machines have.

**Test.** `ExampleInventoryTest` reads the example, and fills a real table.

**Cost.** None.
