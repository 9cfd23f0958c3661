# lenders-3: one dead key-shard node filled its zone's other, which stopped erasures and new people

**Found by** the tester of the core (a model).

**How it showed.** In the manual's layout for 45 million people, at a sixteenth of its size, one of six key-shard nodes was killed. After 90 s its three shards went to its zone's other node, which was then full. Erasures got a 409, and no append about a new person was acknowledged.

**Cause.** `Planner.replacement` went by zones and by room on disks, and knew nothing of memory. One full node then refuses for the whole cluster. Moves also ignored the room for committed offsets, and a node's capacity for partitions.

**Fix.** Each node reports what its shards take of its memory, and how much they may take. `Room` has a capacity for each kind of group and a weight for each group, and no move exceeds a capacity. A partition weighs 1.

The limit for keys is five eighths of the memory, less the tombstones. At half, where `key-shards-large` warns, that layout would have stayed on two replicas. At three quarters a node is full.

A move that only evens would undo this whenever a report is missing. So a new controller moves nothing until each node has reported or is down, and a node that has yet to give its limit has no room.

**Test.** `RedundancyTest.shardsMoveOnlyWhereMemoryHasRoomWhoeverLeadsOrRestarts`.

**Cost.** A shard may have two replicas in one zone, or lack its third, until a node is added. A drain for which no node has room waits, and raises `drain-stuck`. Until the switch to 0.5.0, only partitions are limited.
