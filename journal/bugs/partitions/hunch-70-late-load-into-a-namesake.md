# hunch-70: a deleted import's events could enter a new stream of its name

**Found by** a search for whatever else goes by a stream's name, after [pipes-7](../kafka-protocol/pipes-7-hole-outlived-its-stream.md) (a model).

**How it showed.** Only in simulation. A load that was made for the old stream was stored in the new one, whose log begins just where the old one ended.

**Cause.** An import checks the stream's id before it waits for its source, and then loaded by name. So did the erasure topic's publisher, and a restore.

**Fix.** A load names its stream's id, and no other stream takes it.

**Test.** `SkippingTest.aLateLoadOfADeletedStreamDoesNotEnterItsNamesake`.

**Cost.** None.
