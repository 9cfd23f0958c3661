# Reading a batch that is too large to decode

**Problem.** Limits were in bytes, and readers assumed that a stored batch was small. Twelve batches of 800,000 events of about 30 bytes are each within
the 48 MiB limit, and compress well. On 0.1.0, with `local start`'s 2 GB heaps, their backfill ran two of three nodes out of memory within 88 s.
The index takes 52 bytes an event before any plan, key or envelope. Every task decoded a whole batch, and the pools kept what the buffers had grown to.

| option | |
|---|---|
| Limit the events in a batch on append | Not built. It does nothing for what is stored already, and refuses what 0.1.0 took. |
| Decompress the batch whole, and index only a part | Not built. Every worker could still hold 48 MiB, and more while its buffer grows. |
| Keep a decompressor open between steps | Not built. It is quickest for a backfill, but holds native memory across waits for keys, and a fetch can't use it. |
| Stream from the batch's start for each window of 2 MiB | Chosen. It holds nothing between calls, so every reader shares one method. |

The choice is quadratic in a batch's size, which the append limit bounds at a few dozen windows. A batch that fits in a window is decoded whole, as before.
A scrub must give one batch for one, so it compresses each window into its own zstd frame, and frames in a row read as one.

One event can't be cut. Work that meets one of over 2 MiB fails, and starts again under a budget for the node, with buffers that are not pooled.
There is one budget for all kinds of work, since each of several could have admitted a 48 MiB event at once. So a consumer of such events can wait for a range that has one.

Seven processes and the clients on four shared cores, one run each:

| history, in 12 partitions | heap | backfill | one consumer reads it | nodes lost |
|---|---|---|---|---|
| 12 batches of 800,000 events, on 0.1.0 | 2 GB | failed | | 2 |
| The same | 2 GB | 19 s | 12 s | 0 |
| 24 events of 45 MB | 2 GB | 19 s | 8 s | 0 |
| 12 events of 45 MB | 1 GB | 27 s | 9 s | 0 |

The last three runs went on through an erasure, an export, a policy check, a backup and retirement.

**Appends.** We took the append path to be bounded already, and batches of 800,000 tiny events did pass. But one request of 480 events that named 2.4 million people
ran a 1 GB heap out of memory, long before the check on its sealed size. A large request's people are now counted a window at a time first, and it is refused past a million.
The Java producer then split that request twice, and all of it was stored.

**Not under the budget.** A stored batch is still read from the disk whole, for as long as one task decodes it. A large event stays in memory
until its answer has been sent. Plaintext that is scrubbed on its way to a replica can't wait, so its large events are bounded only by the number of threads.

## The disk's reserve

A backfill checked for space only when it opened a file, and a node has dozens open. Each write now checks, and a download checks for its whole size first.
Reserving a range's size beforehand was not built: it is unknown until the range is sealed, and tiny events grow many times over.
A scrub is not refused space, because an erasure waits for it. Near the reserve a node rewrites one file at a time.

**Wrong guess.** The scrub's test went on seeing two rewrites at once after the fix. We first blamed the room that it left, which was enough for two small files. With none it still failed, and it passed once the disk was
shrunk at every step: a rewrite empties the journal, which makes room.
