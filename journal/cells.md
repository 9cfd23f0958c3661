# Placing replicas in cells: not built

**Problem.** Replicas are scattered, so at 1,000 nodes the loss of a random tenth destroys some partition about 85 times in 100, and a node has more peers with each partition.
The plan was cells of 12 nodes, four in each zone. A sketch in the simulator, at 96 nodes and 960 partitions, halved a node's idle messages (1,214 to 624 a second), but left leaders uneven between cells.

Before building it, a model drew 2,000 random tenths against evenly dealt partitions in three zones. Each entry is how often a partition was destroyed; how many were, when any was; and a node's peers.

| nodes; partitions | scattered | cells of 12 | of 6 | of 3 |
|---|---|---|---|---|
| 999; 1,998 | 87%; 2.3; 12 | 78%; 2.4; 7 | 62%; 3.1; 4 | 27%; 7.0; 2 |
| 999; 5,994 | 100%; 5.9; 35 | 94%; 6.2; 8 | 69%; 8.7; 4 | 30%; 21; 2 |
| 96; 960 | 53%; 1.5; 40 | 28%; 3.2; 8 | 9%; 7.8; 4 | 2%; 30; 2 |
| 36; 216 | 11%; 1.1; 20 | 7%; 1.8; 8 | 2%; 4.9; 4 | 1%; 18; 2 |

**Cells of 12 barely help at 1,000 nodes.** A cell has 64 possible threes and only 24 partitions, so nearly every partition still has a three of its own. No size changes how many partitions are lost on average.
Only cells of 3 make a loss much rarer, and the planner avoids such threes on purpose, since no work can leave a slow one. In any cell, a lost node is rebuilt on few others.

So cells buy fewer peers, and matter only above about six partitions a node. Building them needs a stored table of cells, so that removing a node shifts no other; each stream dealt to cells by their size, to keep leaders even;
moves of whole groups between cells; and `Planner.even` and `ByteEvener` kept within a cell.
