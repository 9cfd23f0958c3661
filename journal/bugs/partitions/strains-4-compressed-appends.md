# strains-4: compressed appends stopped their leader

**Found by** the tester of the core under stress (a model).

**How it showed.** Twelve zstd producers sent a backlog whose personal values compress 20 times. Once commits fell behind, the leader ran out of heap, in as little as 3 s.

**Cause.** A request was counted as it was sent, and as decoded only while it was being sealed. Its entries, which don't compress, were then held uncounted until the commit.

**Fix.** `EntryRoom` counts them until the answer, and nothing more is sealed while it is full. Two deadlocks had to be avoided:

- A connection's requests are sealed side by side and enter the logs in order, so later ones could fill the room and wait for an earlier one. Half of it is kept for requests that have none before them.
- A request that waited while it held its sealing room could block that earlier one too. So it gives that room back, and queues again.

**Tests.** `SlowCommitsTest` and `EntryRoomTest`. On real nodes of 1,024 MB, the leader's peak through the stall was 776 MB.

**Cost.** A leader has a sixteenth of its memory in unanswered entries, and producers wait beyond that.
