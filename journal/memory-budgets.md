# One pool for a node's memory

## The problem

Five bugs stopped nodes for want of heap: [strains-1](bugs/partitions/strains-1-pages-of-many-partitions.md) to -4, and [tellers-3](bugs/partitions/tellers-3-many-tiny-batches.md). A model then listed every place that holds bytes. Ten had a limit for each partition, connection or call, and none for the node. The limits that did exist were fractions in twenty classes, and added up to more than twice the heap.

## Options

| option | verdict |
|---|---|
| Shrink the fractions until they fit | The manual alone gives offsets, compaction, producers, transactional ids and unanswered entries 1/8, 1/8, 1/8, 1/16 and 1/16 of the memory. That is the whole heap, before one request or page. |
| A larger heap | Not built. Key tables, key caches and sockets need the other half. |
| One queue for all | Not built. A request holds room while it waits for sealing, which waits for entries, which wait for Raft's reads. In one queue any of them can block what it waits for. |
| Watch the collector | Not built. It tells too late, and the simulator could not replay it. |
| **A floor for each use, and one pool above the floors** | **Chosen.** Alone, each use has the limit that it had. |

`Budget` lists every use with its ceiling. `NodeMemory` gives each a twentieth of that for its own, and lends the rest from a pool of 21/64 of the memory. A use waits only for its own holders, so the pool adds no deadlock. Caches leave a quarter of the pool to work. What is stored can't give way, so it overdraws the pool, whose size is the sum of those ceilings.

`NodeMemoryTest` fills every budget in random orders, from 1 to 64 GB. The heap's come to under 90% of the heap, and the heap and the native ones to under `memory_mb`. With floors of a sixteenth, a node of 1,024 MB missed that by 6 MB.

## What had no bound

| place | bound | when it is reached |
|---|---|---|
| Objects for each batch, and each partition of a fetch | `BATCHES`, `FETCHED_PARTITIONS`, `SEALING` | The request waits undecoded. One that has its objects waits for no other claim. |
| A connection's first small append | `FIRST_APPENDS` | It queues with the large ones. `FairRoom` no longer sorts every waiter at each claim. |
| Unread listings, such as Metadata | `UNREAD_REPLIES` | One of over 64 KiB is dropped, and made again later. Closing the connection could lose `acks=0` events behind it. |
| `AnswerBudget`'s floor | `HELD_PAGES` | A fetch answers with one page. Removing the floor would have made a thousand readers of one shared page wait, so pages are counted in place of answers. |
| `Tail` | `LOG_TAILS` | Entries are read back from the log. |
| `RaftLog.defer`, and the message that a truncation holds | `DEFERRED_MESSAGES` | The message is dropped, and Raft sends it again. The node's own tasks never are. |
| `LogLoads` | `LOADS_TO_APPLY`, `LOADS_TO_SEND` | Reads wait. They are apart because a scrub can hold a send up. |
| `PeerLink`, `PeerSession` | `UNSENT_MESSAGES` | A connection may hold as much as is still free, and always 64 KiB. One limit for all would let a frozen peer starve the others. |
| `FrameCodec` | `ARRIVING_MESSAGES` | Raft's large frames are skipped. Calls are only counted, since their callers bound them. A sender that is silent within a frame for 10 to 20 s is cut off. |
| `PendingChunks`, and the node that relays them | `BACKUP_CHUNKS`, `ADMIN_ANSWERS` | Chunks wait their turn. |
| `Bodies` | `ADMIN_REQUESTS`, held until the answer | A large request waits for 20 s, and is then told to try again. |
| Joins | `OFFSETS` and `MEMBERS` | New or large members are told to try again. Offsets alone keep nobody out. |
| `Ledger.notes` | Pages of 1,000 in `TermNotes.sweep`, from release 0.5.0 | A partition's notes are never split, since thinning needs them all. Other prefixes have a note for each backup, consumer or user. |
| `Submission`, `TermWaiters` | Already within `ENTRIES`, and now `BATCHES` | |
| `Parcel` | Those being sent count in `UNSENT_MESSAGES`. The others belong to a migration's transfers. | |

## What the sum leaves out

- An empty room admits one item of any size, or the largest request could never run. Sealing overfills `ENTRIES` by what it seals at once.
- Some weights are estimates: 2 KiB a batch, 8 MiB a migration's task, 32 MiB an import's lane. Each source of imports has its own lanes, and only one source's are counted.
- The last tenth of the heap is for replicas, connections, metadata and idle buffers. Small requests other than appends and fetches are uncounted, so that heartbeats and commits never wait. A connection has one at a time.
- Key tables and tombstones are off the heap, with [limits of their own](../docs/sizing.md).

## On real nodes

No node stopped in any of these. Each figure is the highest resident size in one run, in MB.

| load | `memory_mb: 1024` | 2048 |
|---|---|---|
| strains-1: one consumer of 900 partitions with 2 MB each | 709 | |
| The same with 1,800 partitions, of 990 KB and of 2 MB | 734 | 1,264 |
| strains-2: 1,020 MB while one node's syncs stall | 874 | 1,376 |
| strains-3: 1,500 connections with 64 small appends each | 900 | 1,414 |
| strains-4: twelve zstd producers | 730 | 1,279 |
| 1,420 fetches that each wait with 450 KB of their own | 748 | |
| 40 lists of 200,000 ids at once | 747 | |
| [1,200 large joins](bugs/kafka-protocol/heaps-2-endless-joins.md) | 673 | |

Of the lists, 36 were told to try again. At first they saw only a reset, since the node refused them with their bodies unread.
`PressureTest` runs a mixed load through stalled syncs and a frozen node, and demands that every budget empties but those of offsets and producers.

## Cost

`./shredlog bench main-job --size machine --events 4000000` ran three times on each build, in turn, on 32 cores.

| | before (`ba7aa0e1`) | after |
|---|---|---|
| Events a second for each core | timed out; 6,221; 6,664 | 5,523; 7,846; 9,046 |
| Append p99, ms | 1,327; 1,671 | 459; 672; 514 |
| Consumers' lag p99, ms | 1,901; 2,458 | 737; 987; 827 |
| Gates | The two that ended missed those on the load's rate and the lag. | All passed |

This shows no cost, and is too noisy to show a gain: the old build's first two runs and the new one's first waited for their host's CPUs. Why the old build's third was slow was not traced. [An earlier commit](the-cost-of-0.5.0s-fixes.md) had append p99s of 440 to 485 ms.
