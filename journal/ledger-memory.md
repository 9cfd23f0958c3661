# A ledger of 45 million erasures

## Problem

Keepers ran out of memory at about 14 million erasures, with no warning, and again when they restarted. A keeper had 512 MB of heap. It held every tombstone there, with an index that doubled
in one step, and eight days of encrypted ids. A snapshot copied those ids into one array and then into another, and installing one held two whole ledgers at once.

## Options

| option | |
|---|---|
| Only raise the default | Rejected. It moves the cliff, and leaves no warning. |
| Use the log nodes' table of tombstones | Rejected. At 33 bytes each, 45 million take 1.5 GB. |
| Keep tombstones on disk | Not tried. The ledger's loop looks one up for each id that it applies. |
| Tombstones off the heap with 4-byte cells, snapshots in parts, 2,048 MB by default, and a limit | Chosen. |

A snapshot that is being installed shares every block of ids, and every request, that the running state already has. The leader refuses a request that would not fit, but never the cluster's own
tombstones, since it is by one of them that a day's ids expire and free their room.

## Numbers

`LedgerMemory` ran the ledger's state alone, under a keeper's default limits, on four busy cores. Requests had 250,000 ids of eight digits.

| 45 million erasures | time | heap | off the heap |
|---|---|---|---|
| Applied | 46 s | 393 MB | 997 MB |
| Snapshot of 1,072 MB written | 1.7 s | 397 MB | 997 MB |
| Installed over the running state | 15 s | 400 MB | 1,308 MB |
| Read as at a restart | 9.4 s | 399 MB | 996 MB |

The index's 256 parts first started at eight sizes, so 32 grew at once, and the slowest request took 1.7 s. With a load of its own for each part it took 0.6 s, though the cores were also less busy.

A real cluster was taken to 10 million, where each keeper was resident in 1.5 GB, most of it the committed heap. One request timed out on the way, while builds shared its cores.
It was stopped there for want of scratch space, so whole keeper processes have not been run at 45 million.
