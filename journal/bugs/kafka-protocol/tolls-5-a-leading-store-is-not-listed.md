# tolls-5: above 32 nodes and without the controller, Java's admin client can't reach a store that leads

**Found by** the tester of clients (a model).

**How it shows.** `kafka-get-offsets` timed out on the three partitions that stores had taken over, while appends to them went on.

**Cause.** `ListedBrokers.of` takes the leading stores from `LeaderTable`, which only the controller changes. Java's admin client finds its nodes by a request that names no stream.

**The bug is still open.** Proposed: list the stores too while the metadata is not current.

**Test.** `testing/bugs/kafka-protocol/tolls-5.py` is expected to fail. It runs 33 processes, which take 8 GB.
