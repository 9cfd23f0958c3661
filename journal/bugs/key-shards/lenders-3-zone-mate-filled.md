# lenders-3: one dead key-shard node fills its zone's other, which stops erasures and new people (open)

**Found by** the tester of the core (a model).

**How it shows.** In the manual's layout for 45 million people, at a sixteenth of its size, one of six key-shard nodes is killed. After 90 s its three shards go to its zone's other node, which is then full. Erasures get a 409, and no append about a new person is acknowledged.

**Cause.** `Planner.replacement` goes by zones and by room on disks, and knows nothing of memory. One full node then refuses for the whole cluster.

**Not yet tried.** Nodes would report their tables' sizes and their room in memory, and `Room` would go by those for key shards.

**Test.** `testing/bugs/key-shards/lenders-3.py`.
