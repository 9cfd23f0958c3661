# known-11: memory that nothing bounded on a log node

**Found by** a search of the journal and the manual's limits (a model), by reading. Its first half, the tombstones, is [stress-7](../key-shards/stress-7-room-on-nodes.md).

**How it showed.** With a node's room for large events full, a 3 MB event was still decoded and scrubbed for a peer, and a stored batch of 6 MB was still read. Only the number of threads and tasks bounded those.

**Cause.** The budget was asked for only when a decoder met a large event, which is after its batch has been read. Raft's reads could not wait at all, so the scrub for a peer had no limit. Nor had the scrub by earlier versions of a policy, or the rewriting of assigned events.

**Fix.** The log and the range files show each batch's size to the reader before they read it. One of over 4 MiB counts as a large event of half its size, so its work starts again under the budget, and holds the room for as long as it holds the batch. That goes for fetches, backfills, audits, scrubs, backups, exports, searches by time and for holds, and pages that are served to a peer.
Raft's reads are now asynchronous, and have a budget of their own, so that no commit waits for a backfill's range. A large event that must be scrubbed is read again under the readers' budget.

The report's other item, a large event until it has been sent, is counted by the listener's `ReplyMemory`, and by `AwaitedPages` before that. What waits for a peer is bounded by its link.

**Tests.** `LargeEventsTest` in `data/partitions`.

**Cost.** Work on batches that are stored in over 4 MiB takes turns: about ten at once on a default node. A new replica of plaintext with events of over 2 MiB can wait for a range that has one.

**Wrong guess.** The test's first batch was 5 MB of one letter, and was read at once. Plaintext is compressed again when it is stored.
