# What survives a young collection

## The problem

At `machine` size, the three log nodes had four or five full collections a run between them, of 120 to 175 ms, and those marked the worst seconds of lag. [Earlier marking](read-backs-and-full-collections.md#the-pauses) had not helped, and nobody had looked at what survived.

We dumped a node's heap during the main job, at a sixth of its rate with all 300 consumers, and charged each object to the nearest of our classes on its shortest path from a root.

| MB | in the warm-up | in the backfill |
|---|---|---|
| The tail's pages | 28 | 3 |
| Their filtered copies | 28 | 3 |
| Buffers that are kept for appends and for the backfill | 40 | 130 |
| All | 159 | 220 |

**Pages survive only while someone lags,** as cold consumers do, and as all do after a pause. At the full rate they then fill their room, which is about 190 MB. One position stood for a whole partition, so any one reader kept both forms and every copy. So did one that had disconnected, for 3 s: that kept up to 26 MB of a replay's pages.

**But the full collections had another cause.** The launcher puts a floor under the young generation, and G1 lets such a floor take half of its reserve. That left 5% of the heap for survivors once the old generation had grown. They didn't fit, so whole young regions were kept as old ones, the heap was full, and the next collection was a full one.

## Options

A heap of 512 MB makes this happen at 24,000 appends a second. These are single runs of a million events on five cores, with each setting on the node that it is compared with.

| | full collections, before and after | collections that ran out of room | all pauses, s |
|---|---|---|---|
| **`G1ReservePercent=30`** | 9, 1 | 19, 2 | 3.8, 1.8 |
| `SurvivorRatio=3` | 4, 6 | 8, 12 | 2.6, 2.5 |
| Both | 10, 1 | 20, 2 | 4.1, 2.3 |

**The launcher sets a reserve of 35,** so that a sixth of the heap stays free until the old generation has 65%. The young one shrinks instead.
More is not always safer: once the old generation reaches into the reserve, G1 gives eden half of the reserve whatever is free.

| full collections, with a reserve of | 30 | 35 | 40 |
|---|---|---|---|
| On each node with the small heap, three fifths of which is live | 1, 2, 1; 0, 0, 0 | 1, 1, 1 | 2, 3, 4 |
| At `machine` size | 1 in twelve runs, with 5 or 6 million events | 0 in three, with 12 million | 0 in six, with 4 million |

A page is now kept only for the views that have yet to pass it, and a copy only for its own filter's readers. A reader that has disconnected keeps nothing. A whole crowd that lags still fills the room, as it should: each would otherwise open the same events again.

## At full size

Three runs of each in turn at `machine` size, with 4 million events on a quiet 32-core machine. Counts are for the three log nodes together.

| | `c4fd8e91d` | pages by view alone | and a reserve of 40 | and `SurvivorRatio=3` |
|---|---|---|---|---|
| Full collections | 1; 1; 2 | 1; 3; 1 | 0; 0; 0 | 0; 0; 0 |
| Collections that ran out of room | 5; 8; 8 | 4; 8; 6 | 0; 0; 0 | 0; 0; 0 |
| The longest pause, ms | 153; 159; 177 | 189; 161; 164 | 41; 33; 41 | 39; 45; 55 |
| Promoted, GB | 2.5; 2.9; 3.6 | 3.3; 5.8; 3.8 | 2.1; 2.2; 2.4 | 2.4; 2.5; 2.2 |
| The most that a collection left, MB of 2,048 | 2,040 | 2,040 | 1,318 | 1,140 |

**We had guessed that one lagging reader explained the pauses, and were wrong.** The reserve ends them, and keeping pages by view gained nothing that these runs show, since their consumers lag together or not at all. It stays for the crowd with one slow member. In the local job it cut the most that a replay's pages counted from 105 MB to 21.
Larger survivor spaces only copied more. Many collections meet a region that native code has pinned, and take no longer than the others.
