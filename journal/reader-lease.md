# The reader library holds its own lease

**Problem.** A program outside the cluster opens sealed records, and must stop opening a person once their erasure is `key-destroyed`, even if it is cut off.

| option | why not |
|---|---|
| Send records to a node to be opened | Keys stay inside, but an archive's every byte crosses the network twice, and the cluster does the work. |
| Cache keys for a fixed time | A read after `key-destroyed` could still succeed. |
| Borrow part of a log node's lease | The node passes a tombstone at once, so the erasure finishes while a cut-off reader still holds the key. |
| A lease of its own at the ledger, relayed by any log node | A reader that vanishes delays erasures until its lease runs out, about 6 s. |

**Choice.** The last. These were compared by reasoning, not measured. A key reply carries the ledger position that it reflects, and the reader discards one that is behind where its call began.
It keeps only the tombstones that arrive during a call. The first version discarded any reply that a tombstone had overtaken, whoever's it was, so steady erasures could have starved a large call.
